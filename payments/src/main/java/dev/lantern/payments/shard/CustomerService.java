package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.customer.CustomerTable;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.ConfirmTerm;
import dev.lantern.payments.proto.ConfirmedTerm;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.replication.shard.Leadership;
import java.util.function.Consumer;

/** Serves the reads of customers, saved cards and SetupIntents for one term. */
final class CustomerService {
  private static final int MAX_LISTED_BYTES = 512 * 1024;

  private final AppliedState state;
  private final CustomerTable customers;
  private final Leadership leadership;
  private final MerchantReads reads;

  CustomerService(AppliedState state, Leadership leadership, MerchantReads reads) {
    this.state = state;
    this.customers = state.getLifecycle().getCustomers();
    this.leadership = leadership;
    this.reads = reads;
  }

  void registerHandlers() {
    ConfirmedTerm term = ConfirmedTerm.newBuilder().setTerm(leadership.getTerm()).build();
    leadership.registerConfirmedRead(ConfirmTerm.getDefaultInstance(), _ -> term);
    leadership.registerHandler(ReadCustomer.getDefaultInstance(), this::handleRead);
  }

  private void handleRead(ReadCustomer query, Consumer<Message> responder) {
    Runnable read =
        () -> reads.submitRead(query.getMerchant(), () -> responder.accept(readRecords(query)));
    if (query.getIsUnconfirmed()) {
      read.run();
    } else {
      leadership.confirmLeadership(read);
    }
  }

  private CustomerRecords readRecords(ReadCustomer query) {
    CustomerRecords records = collectRecords(query).setTerm(leadership.getTerm()).build();
    state.getOperations().countRead(records.getSerializedSize());
    return records;
  }

  private CustomerRecords.Builder collectRecords(ReadCustomer query) {
    int merchant = query.getMerchant();
    long reference = query.getReference();
    CustomerRecords.Builder records = CustomerRecords.newBuilder();
    if (query.getCardReference() == reference && reference != 0) {
      return records.setIsCardRedacted(customers.isRedactedCard(reference));
    }
    if (query.getCardReference() != 0
        && customers.findCard(merchant, reference, query.getCardReference())
            instanceof Operation card) {
      records.setCard(card);
      // A deletion removes the customer's cards, so a payment needs no second lookup.
      if (query.getIsUnconfirmed() && CustomerChanges.isAttachedCard(card)) {
        return records;
      }
    }
    Operation object = customers.findObject(merchant, reference);
    if (object == null) {
      return records.setMayBeLost(leadership.getClusterView().getRecoveryHold());
    }
    records.setObject(object).setCards(customers.getCards(reference));
    int byteCount = 0;
    for (long cardReference : query.getListedReferencesList()) {
      if (byteCount >= MAX_LISTED_BYTES) {
        return records.setHasMore(true);
      }
      if (customers.findCard(merchant, reference, cardReference) instanceof Operation card
          && CustomerChanges.isAttachedCard(card)) {
        records.addListedCards(card);
        byteCount += card.getSerializedSize();
      }
    }
    return records;
  }
}
