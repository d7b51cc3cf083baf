package dev.lantern.payments.client;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.ledger.BalanceSum;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.GetBalance;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.replication.shard.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads from the payment shards' leaders, on one event loop. For each call exactly one of the two
 * callbacks runs. A read of all shards fails as a whole, so that it never omits a shard silently.
 */
public final class PaymentQueries {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final ShardClient shardClient;
  private final int paymentShardCount;
  private final KeyHash keyHash = new KeyHash();

  public PaymentQueries(ShardClient shardClient, Topology topology) {
    this.shardClient = shardClient;
    this.paymentShardCount = topology.getPaymentShardCount();
  }

  /** Finds an operation. A query with a merchant other than 0 finds only that merchant's. */
  public void findOperation(
      FindOperation query, Consumer<FindOperationResponse> onResponse, Runnable onTimeout) {
    if (query.getReference() != 0) {
      findInShard(References.getShard(query.getReference()), query, onResponse, onTimeout);
      return;
    }
    long hash = keyHash.hashKey(query.getMerchant(), query.getIdempotencyKey());
    findInShard(
        KeyHash.getShard(hash, paymentShardCount),
        query,
        response -> {
          Operation found = response.getView().getOperation();
          if (found.getKind() == OperationKind.KEY_CLAIM) {
            int shard = References.getShard(found.getPaymentReference());
            findInShard(shard, query, onResponse, onTimeout);
          } else {
            onResponse.accept(response);
          }
        },
        onTimeout);
  }

  /**
   * Returns one page of one listing, or of several event listings. Every shard offers a page of
   * entries, and only the records of those that remain after the merge are read.
   */
  public void listOperations(
      ListOperations query, Consumer<OperationPage> onPage, Runnable onTimeout) {
    callShards(
        addressAllShards(query),
        ListEntries.getDefaultInstance(),
        lists ->
            readPage(
                query,
                lists.stream().flatMap(list -> list.getEntriesList().stream()).toList(),
                onPage,
                onTimeout),
        onTimeout);
  }

  /**
   * Returns the page that {@code query} takes from {@code entries}, which a confirmed read has
   * listed, in any order. Large objects make it end before its limit, after at least one.
   */
  public void readPage(
      ListOperations query,
      List<ListCursor> entries,
      Consumer<OperationPage> onPage,
      Runnable onTimeout) {
    PageAssembler assembler = new PageAssembler(query, entries);
    callShards(
        assembler.createReads(),
        OperationPage.getDefaultInstance(),
        parts -> onPage.accept(assembler.mergeParts(parts)),
        onTimeout);
  }

  public void getBalance(int merchant, Consumer<Balance> onBalance, Runnable onTimeout) {
    callShards(
        addressAllShards(GetBalance.newBuilder().setMerchant(merchant).build()),
        Balance.getDefaultInstance(),
        balances -> {
          BalanceSum sum = new BalanceSum();
          balances.forEach(sum::addBalance);
          onBalance.accept(sum.toBalance());
        },
        onTimeout);
  }

  private void findInShard(
      int shard,
      FindOperation query,
      Consumer<FindOperationResponse> onResponse,
      Runnable onTimeout) {
    FindOperationResponse notFound = FindOperationResponse.getDefaultInstance();
    if (shard < 1 || shard > paymentShardCount) {
      onResponse.accept(notFound);
    } else {
      shardClient.call(shard, query, notFound, TIMEOUT_NANOS, onResponse, onTimeout);
    }
  }

  private Map<Integer, Message> addressAllShards(Message request) {
    Map<Integer, Message> requests = new TreeMap<>();
    for (int shard = 1; shard <= paymentShardCount; shard++) {
      requests.put(shard, request);
    }
    return requests;
  }

  private <R extends Message> void callShards(
      Map<Integer, ? extends Message> requestsByShard,
      R prototype,
      Consumer<List<R>> onResponses,
      Runnable onTimeout) {
    List<Optional<R>> results = new ArrayList<>();
    Runnable finishIfComplete =
        () -> {
          if (results.size() < requestsByShard.size()) {
            return;
          }
          if (results.contains(Optional.empty())) {
            onTimeout.run();
          } else {
            onResponses.accept(results.stream().flatMap(Optional::stream).toList());
          }
        };
    Consumer<Optional<R>> addResult =
        result -> {
          results.add(result);
          finishIfComplete.run();
        };
    if (requestsByShard.isEmpty()) {
      finishIfComplete.run();
    }
    requestsByShard.forEach((shard, request) ->
        shardClient.call(
            shard,
            request,
            prototype,
            TIMEOUT_NANOS,
            response -> addResult.accept(Optional.of(response)),
            () -> addResult.accept(Optional.empty())));
  }
}
