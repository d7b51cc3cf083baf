package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ListWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.CustomerIndex;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadTransactions;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/** One request for a page of a list that has one item for each operation. */
final class ListQuery {
  private final OperationStore store;
  private final ApiCall call;
  private final Listing order;
  private final BiConsumer<JsonGenerator, OperationView> writer;
  private final ListParameters parameters;
  private final ListOperations.Builder query;

  /** Validates the call's parameters, among which {@code filterKeys} are the endpoint's own. */
  ListQuery(
      OperationStore store,
      ApiCall call,
      ObjectType type,
      Set<String> filterKeys,
      BiConsumer<JsonGenerator, OperationView> writer) {
    this.store = store;
    this.call = call;
    this.writer = writer;
    this.order =
        switch (type) {
          case PAYMENT_INTENT, CHARGE, PAYMENT_METHOD -> Listing.PAYMENTS;
          case CUSTOMER, SETUP_INTENT, REDACTION_JOB -> Listing.CUSTOMER_INDEX;
          case REFUND -> Listing.REFUNDS;
          case BALANCE_TRANSACTION, PAYOUT, EVENT -> Listing.PAYMENT_SUCCEEDED;
          case DISPUTE -> Listing.DISPUTES;
        };
    this.parameters = new ListParameters(call, type, filterKeys);
    this.query = parameters.getQuery();
  }

  /** Answers with a page of {@code listings}, merged over all shards. */
  void respondWithListings(List<Listing> listings) {
    resolveCursor(() ->
        store.listOperations(
            call,
            query.addAllListings(listings),
            page -> respondWithPage(page.getViewsList(), page.getHasMore())));
  }

  /**
   * Answers with a page of the balance transactions in {@code listings} that pass {@code filter}.
   */
  void respondWithTransactions(
      TransactionStore transactions, List<Listing> listings, ReadTransactions.Builder filter) {
    resolveCursor(() ->
        transactions.respondWithPage(
            call, filter.setQuery(query.addAllListings(listings)), writer));
  }

  /** Answers with a page of the customers or SetupIntents in {@code index}. */
  void respondWithIndex(CustomerIndex.Builder index) {
    query.setCustomerIndex(index);
    respondWithListings(List.of(Listing.CUSTOMER_INDEX));
  }

  /** Answers with a page of {@code operations}, which are the whole list. */
  void respondWithOperations(List<Operation> operations) {
    resolveCursor(() ->
        store.readPage(
            call,
            query.addListings(order).build(),
            operations.stream().map(operation -> Operations.getCursor(operation, order)).toList(),
            page -> respondWithPage(page.getViewsList(), page.getHasMore())));
  }

  private void resolveCursor(Runnable continuation) {
    ObjectId cursorId = parameters.getCursorId();
    if (cursorId == null) {
      continuation.run();
      return;
    }
    store.findCursor(
        call,
        cursorId,
        order,
        cursor -> {
          parameters.restrictToFollowing(cursor);
          continuation.run();
        });
  }

  /** A page is always newest first, whichever way the client is paging. */
  private void respondWithPage(List<OperationView> views, boolean hasMore) {
    respondWithList(call, query.getOldestFirst() ? views.reversed() : views, hasMore, writer);
  }

  static <T> void respondWithList(
      ApiCall call, List<T> items, boolean hasMore, BiConsumer<JsonGenerator, T> writer) {
    call.respondWithObject(
        json -> ListWriter.writeList(json, call.getHead().getPath(), items, hasMore, writer));
  }
}
