package dev.lantern.gateway.admin.ledger;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.admin.AdminException;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Blocking searches for operations and their settlement exceptions, for admin threads. */
final class LedgerSearch {
  /** Exceptions have no index by reference, so a search scans them, 1,000 a page. */
  private static final int MAX_EXCEPTION_PAGE_COUNT = 50;

  /** {@code isComplete} is false if the scan ended at its limit. */
  record Exceptions(List<SettlementException> exceptions, boolean isComplete) {}

  private final Executor loop;
  private final PaymentQueries queries;
  private final ShardCalls calls;

  LedgerSearch(Executor loop, PaymentQueries queries, ShardCalls calls) {
    this.loop = loop;
    this.queries = queries;
    this.calls = calls;
  }

  FindOperationResponse findByReference(long reference) {
    return awaitOperation(
        requestOperation(
            FindOperation.newBuilder().setReference(reference).setWithFollowUps(true)));
  }

  /** Finds the latest attempt of a PaymentIntent, if that is also its latest revision. */
  FindOperationResponse findLatestRevision(long reference) {
    return awaitOperation(
        requestOperation(
            FindOperation.newBuilder()
                .setReference(reference)
                .setFindsLatestRevision(true)
                .setWithFollowUps(true)));
  }

  /** Reads concurrently, without follow-ups. */
  List<FindOperationResponse> findByReferences(List<Long> references) {
    return references.stream()
        .map(reference -> requestOperation(FindOperation.newBuilder().setReference(reference)))
        .toList()
        .stream()
        .map(LedgerSearch::awaitOperation)
        .toList();
  }

  FindOperationResponse findByKey(int merchant, ByteString key) {
    return awaitOperation(
        requestOperation(
            FindOperation.newBuilder()
                .setMerchant(merchant)
                .setIdempotencyKey(key)
                .setWithFollowUps(true)));
  }

  /** Returns the exceptions under {@code references}, which must belong to one shard. */
  Exceptions findExceptions(List<Long> references) {
    int shard = Transactions.getShard(references.getFirst(), calls.getShards().size());
    ListExceptions.Builder request = ListExceptions.newBuilder().setWithClosed(true);
    List<SettlementException> matches = new ArrayList<>();
    for (int pageCount = 0; pageCount < MAX_EXCEPTION_PAGE_COUNT; pageCount++) {
      ExceptionPage page = readExceptions(shard, request.build());
      page.getExceptionsList().stream()
          .filter(exception -> references.contains(exception.getTransaction().getReference()))
          .forEach(matches::add);
      if (page.getNextCursor().isEmpty()) {
        return new Exceptions(matches, true);
      }
      request.setCursor(page.getNextCursor());
    }
    return new Exceptions(matches, false);
  }

  /** Returns every attempt to refund the stray charge of {@code exception}, oldest first. */
  List<Operation> findStrayRefunds(SettlementException exception) {
    List<Operation> refunds = new ArrayList<>();
    while (true) {
      ByteString key =
          Transactions.createRefundKey(
              exception.getKey().getAcquirer(),
              exception.getTransaction().getTransactionId(),
              refunds.size() + 1);
      FindOperationResponse found = findByKey(0, key);
      if (!found.hasView()) {
        return refunds;
      }
      refunds.add(found.getView().getOperation());
    }
  }

  /**
   * Returns the reference of the charge that {@code strayRefund} returns. Any shard may have it.
   */
  Optional<Long> findStrayChargeReference(Operation strayRefund) {
    return findExceptionReference(strayRefund, ExceptionKind.STRAY_CHARGE)
        .or(() -> findExceptionReference(strayRefund, ExceptionKind.UNRECORDED_TRANSACTION));
  }

  private Optional<Long> findExceptionReference(Operation strayRefund, ExceptionKind kind) {
    ExceptionKey key =
        ExceptionKey.newBuilder()
            .setAcquirer(strayRefund.getAcquirer())
            .setKind(kind)
            .setSubject(strayRefund.getOriginalTransactionId())
            .build();
    return calls.getShards().stream()
        .map(shard -> Map.entry(shard, requestExceptions(shard, key)))
        .toList()
        .stream()
        .flatMap(call ->
            ShardCalls.requireResponse(call.getKey(), call.getValue()).getExceptionsList().stream())
        .map(exception -> exception.getTransaction().getReference())
        .findFirst();
  }

  private ExceptionPage readExceptions(int shard, Message request) {
    return ShardCalls.requireResponse(shard, requestExceptions(shard, request));
  }

  private CompletableFuture<Optional<ExceptionPage>> requestExceptions(int shard, Message request) {
    return calls.callLeader(
        shard, request, ExceptionPage.getDefaultInstance(), ShardCalls.LEADER_TIMEOUT);
  }

  private CompletableFuture<Optional<FindOperationResponse>> requestOperation(
      FindOperation.Builder query) {
    CompletableFuture<Optional<FindOperationResponse>> result = new CompletableFuture<>();
    loop.execute(() ->
        queries.findOperation(
            query.build(),
            found -> result.complete(Optional.of(found)),
            () -> result.complete(Optional.empty())));
    return result;
  }

  private static FindOperationResponse awaitOperation(
      CompletableFuture<Optional<FindOperationResponse>> result) {
    return result
        .join()
        .orElseThrow(
            () -> new AdminException(HTTP_UNAVAILABLE, "The payment's shard did not answer"));
  }
}
