package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.payout.TransactionPages;
import dev.lantern.payments.proto.FindPayout;
import dev.lantern.payments.proto.FoundPayout;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;

/** Reads the payouts and the filtered balance transactions of a call's merchant. */
record TransactionStore(PaymentQueries queries, ApiFormat format, int paymentShardCount) {
  /** Finds a payout, or answers the call with {@code resource_missing}. */
  void findPayout(ApiCall call, ObjectId id, Consumer<FoundPayout> onFound) {
    int merchant = call.getMerchant().number();
    PayoutKey key =
        PayoutKeys.parseId(id.text())
            .filter(parsed -> parsed.getMerchant() == merchant && format.hasFormat4())
            .orElseThrow(id::createMissingError);
    queries.callShards(
        merchant,
        Map.of(getPayoutShard(call), FindPayout.newBuilder().setKey(key).build()),
        FoundPayout.getDefaultInstance(),
        call.guardCallback(responses -> {
          if (!responses.getFirst().hasView()) {
            throw id.createMissingError();
          }
          onFound.accept(responses.getFirst());
        }),
        call::respondUnavailable);
  }

  /** Answers with the page that {@code request} selects, newest first. */
  void respondWithPage(
      ApiCall call,
      ReadTransactions.Builder request,
      BiConsumer<JsonGenerator, OperationView> writer) {
    request.getQueryBuilder().setMerchant(call.getMerchant().number());
    if (isInPayoutShard(request.getQuery())) {
      respondWithFinalPage(call, request.build(), writer);
      return;
    }
    // Any item may become a cursor, so no other shard may later add a transaction before it.
    queries.restrictToFinalEntries(
        request.getQuery(),
        call.guardCallback(
            query -> respondWithFinalPage(call, request.setQuery(query).build(), writer)),
        call::respondUnavailable);
  }

  private void respondWithFinalPage(
      ApiCall call, ReadTransactions request, BiConsumer<JsonGenerator, OperationView> writer) {
    ListOperations query = request.getQuery();
    collectViews(
        call,
        request,
        new ArrayList<>(),
        views -> {
          List<OperationView> items = views.subList(0, Math.min(query.getLimit(), views.size()));
          ListQuery.respondWithList(
              call,
              query.getOldestFirst() ? items.reversed() : items,
              views.size() > items.size(),
              writer);
        });
  }

  /** Reads until {@code views} exceeds the limit, or nothing is left. */
  private void collectViews(
      ApiCall call,
      ReadTransactions request,
      List<OperationView> views,
      Consumer<List<OperationView>> onViews) {
    Map<Integer, ReadTransactions> requestsByShard = new TreeMap<>();
    if (isInPayoutShard(request.getQuery())) {
      requestsByShard.put(getPayoutShard(call), request);
    } else {
      IntStream.rangeClosed(1, paymentShardCount)
          .forEach(shard -> requestsByShard.put(shard, request));
    }
    queries.callShards(
        call.getMerchant().number(),
        requestsByShard,
        TransactionPage.getDefaultInstance(),
        call.guardCallback(pages -> {
          TransactionPage page = TransactionPages.mergePages(request, pages);
          views.addAll(page.getViewsList());
          if (page.hasResumeCursor() && views.size() <= request.getQuery().getLimit()) {
            collectViews(call, TransactionPages.createNextRequest(request, page), views, onViews);
          } else {
            onViews.accept(views);
          }
        }),
        call::respondUnavailable);
  }

  private static boolean isInPayoutShard(ListOperations query) {
    return query.getListingsList().equals(List.of(Listing.PAYOUT_EVENTS));
  }

  private int getPayoutShard(ApiCall call) {
    return PayoutKeys.getShard(call.getMerchant().number(), paymentShardCount);
  }
}
