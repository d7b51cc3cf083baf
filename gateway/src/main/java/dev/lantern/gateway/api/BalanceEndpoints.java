package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.BalanceTransaction;
import dev.lantern.gateway.objects.BalanceWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.proto.FoundPayout;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.ReadTransactions;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endpoints of the Balance and of BalanceTransactions. */
final class BalanceEndpoints {
  private static final List<String> TYPES =
      List.of("charge", "refund", "adjustment", "payout", "payout_failure");

  private final OperationStore store;
  private final TransactionStore transactions;
  private final boolean isLiveMode;

  BalanceEndpoints(OperationStore store, TransactionStore transactions, boolean isLiveMode) {
    this.store = store;
    this.transactions = transactions;
    this.isLiveMode = isLiveMode;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/balance", this::retrieveBalance);
    router.addRoute("GET", "/v1/balance_transactions", this::listTransactions);
    router.addRoute("GET", "/v1/balance_transactions/{id}", this::retrieveTransaction);
  }

  private void retrieveBalance(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    store.getBalance(
        call,
        balance ->
            call.respondWithObject(json -> BalanceWriter.writeBalance(json, balance, isLiveMode)));
  }

  private void listTransactions(ApiCall call) {
    ListQuery query =
        new ListQuery(
            store,
            call,
            ObjectType.BALANCE_TRANSACTION,
            Set.of("type", "payout", "currency"),
            BalanceWriter::writeTransaction);
    Parameters parameters = call.getParameters();
    String type = parameters.findChoice("type", TYPES);
    String payoutId = parameters.findText("payout");
    String currency = parameters.findText("currency");
    List<Listing> listings = getListings(type);
    ReadTransactions.Builder filter = ReadTransactions.newBuilder();
    Stream.of(Posting.Type.values())
        .filter(posting -> posting != Posting.Type.UNRECOGNIZED)
        .filter(posting -> BalanceTransaction.getTypeLabel(posting).equals(type))
        .forEach(filter::addPostingTypes);
    if (currency != null) {
      filter.setCurrency(currency.toLowerCase(Locale.ROOT));
    }
    if (payoutId != null) {
      transactions.findPayout(
          call,
          new ObjectId(ObjectType.PAYOUT, payoutId, "payout"),
          found -> respondWithPayout(call, query, listings, filter, found));
    } else if (filter.getPostingTypesCount() == 0 && currency == null) {
      query.respondWithListings(listings);
    } else if (transactions.format().hasFormat4()) {
      query.respondWithTransactions(transactions, listings, filter);
    } else {
      throw parameters.createError(
          currency == null ? "type" : "currency", "this filter needs the cluster's upgrade to end");
    }
  }

  private void respondWithPayout(
      ApiCall call,
      ListQuery query,
      List<Listing> listings,
      ReadTransactions.Builder filter,
      FoundPayout found) {
    Operation payout = found.getView().getOperation();
    if (!filter.getCurrency().isEmpty() && !filter.getCurrency().equals(payout.getCurrency())) {
      ListQuery.respondWithList(call, List.of(), false, BalanceWriter::writeTransaction);
      return;
    }
    filter
        .setCurrency(payout.getCurrency())
        .setRunId(payout.getPosting().getPayout().getRunId())
        .setPreviousRunId(found.getPreviousRunId());
    query.respondWithTransactions(transactions, listings, filter);
  }

  private List<Listing> getListings(@Nullable String type) {
    if (type == null) {
      return transactions.format().hasFormat4()
          ? BalanceChanges.LISTINGS
          : List.of(Listing.PAYMENT_SUCCEEDED, Listing.REFUND_SUCCEEDED);
    }
    return switch (type) {
      case "charge" -> List.of(Listing.PAYMENT_SUCCEEDED);
      case "refund" -> List.of(Listing.REFUND_SUCCEEDED);
      case "adjustment" -> List.of(Listing.POSTINGS);
      default -> List.of(Listing.PAYOUT_EVENTS);
    };
  }

  private void retrieveTransaction(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    store.findCurrent(
        call,
        ObjectId.fromPath(ObjectType.BALANCE_TRANSACTION, call),
        view -> call.respondWithObject(json -> BalanceWriter.writeTransaction(json, view)));
  }
}
