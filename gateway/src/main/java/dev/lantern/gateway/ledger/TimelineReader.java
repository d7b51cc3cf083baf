package dev.lantern.gateway.ledger;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.gateway.ledger.LedgerAdminApi.Timeline;
import dev.lantern.gateway.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.gateway.merchants.MerchantAdminApi;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Builds a payment's timeline from its record and those of its captures and refunds. */
final class TimelineReader {
  private final Executor loop;
  private final PaymentQueries queries;

  TimelineReader(Executor loop, PaymentQueries queries) {
    this.loop = loop;
    this.queries = queries;
  }

  Timeline readTimeline(AdminRequest request) {
    FindOperationResponse found = findOperation(parseQuery(request));
    if (found.getView().hasPayment()) {
      long reference = found.getView().getPayment().getReference();
      found = findOperation(FindOperation.newBuilder().setReference(reference));
    }
    OperationView view = found.getView();
    Operation payment = view.getOperation();
    if (!found.hasView() || !Operations.isPayment(payment.getKind())) {
      throw new AdminException(HTTP_NOT_FOUND, "The ledger has no such payment");
    }
    List<TimelineEntry> entries = new ArrayList<>();
    addEntries(payment, entries);
    found.getFollowUpsList().forEach(followUp -> addEntries(followUp, entries));
    entries.sort(Comparator.comparingLong(TimelineEntry::timeMs));
    return new Timeline(
        References.formatId("pi_", payment.getReference()),
        MerchantIds.formatId(payment.getMerchant()),
        payment.getIdempotencyKey().toStringUtf8(),
        payment.getAmount(),
        payment.getCurrency(),
        PaymentStatus.getStatus(payment, view.getState()).getLabel(),
        Operations.getOutcomeLabel(payment.getOutcome()),
        payment.getAcquirer(),
        References.getShard(payment.getReference()),
        found.getIsInDoubt(),
        view.getIsSettled(),
        entries);
  }

  /** Accepts any object's id or a bare acquirer reference, in either letter case. */
  private static FindOperation.Builder parseQuery(AdminRequest request) {
    Optional<String> id = request.findQueryParameter("id");
    if (id.isPresent()) {
      String digits = id.get().substring(id.get().indexOf('_') + 1).strip();
      return FindOperation.newBuilder()
          .setReference(
              References.parseId("", digits.toUpperCase(Locale.ROOT))
                  .orElseThrow(() -> createIdError(id.get())));
    }
    String merchant = request.getQueryParameter("merchant");
    return FindOperation.newBuilder()
        .setMerchant(MerchantAdminApi.parseMerchantId(merchant))
        .setIdempotencyKey(ByteString.copyFromUtf8(request.getQueryParameter("key")));
  }

  private static AdminException createIdError(String id) {
    return new AdminException(HTTP_BAD_REQUEST, "'" + id + "' is not a payment id or a reference");
  }

  private FindOperationResponse findOperation(FindOperation.Builder query) {
    Optional<FindOperationResponse> response =
        LoopCalls.awaitResult(
            loop,
            ShardCalls.LEADER_TIMEOUT,
            onResult ->
                queries.findOperation(
                    query.setWithFollowUps(true).build(),
                    found -> onResult.accept(Optional.of(found)),
                    () -> onResult.accept(Optional.empty())));
    return response.orElseThrow(
        () -> new AdminException(HTTP_UNAVAILABLE, "The payment's shard did not answer"));
  }

  private static void addEntries(Operation operation, List<TimelineEntry> entries) {
    String kind = formatLabel(operation.getKind());
    String reference = AcquirerReferences.formatReference(operation.getReference());
    Long batchId = Operations.isSettleable(operation.getKind()) ? operation.getBatchId() : null;
    if (Operations.isExternal(operation.getKind())) {
      entries.add(
          new TimelineEntry(
              operation.getCreatedAtMs(),
              operation.getIntentEpoch(),
              kind,
              "intent",
              reference,
              operation.getAmount(),
              batchId,
              null,
              null));
    }
    if (operation.getOutcome() != Outcome.PENDING) {
      Decision decision = operation.getDecision();
      entries.add(
          new TimelineEntry(
              Operations.getDecidedAtMs(operation),
              decision.getEpoch(),
              kind,
              formatLabel(operation.getOutcome()),
              reference,
              operation.getAmount(),
              batchId,
              LedgerExport.formatTransactionId(operation),
              formatLabel(decision.getSource())));
    }
  }

  private static String formatLabel(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
