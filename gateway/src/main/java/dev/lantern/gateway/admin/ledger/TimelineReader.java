package dev.lantern.gateway.admin.ledger;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.Timeline;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a payment's timeline from its record, those of its captures and refunds, and the
 * settlement exceptions under their references.
 */
final class TimelineReader {
  private static final String NOT_IN_LEDGER = "not_in_ledger";

  private final LedgerSearch search;
  private final LongSupplier wallClock;

  TimelineReader(LedgerSearch search, LongSupplier wallClock) {
    this.search = search;
    this.wallClock = wallClock;
  }

  Timeline readTimeline(AdminRequest request) {
    Optional<String> id = request.findQueryParameter("id");
    if (id.isEmpty()) {
      return readByKey(request.getQueryParameter("merchant"), request.getQueryParameter("key"));
    }
    if (request.findQueryParameter("key").isPresent()) {
      throw new AdminException(HTTP_BAD_REQUEST, "Search by id or by key, not by both");
    }
    long reference = parseReference(id.get());
    FindOperationResponse match =
        id.get().strip().toLowerCase(Locale.ROOT).startsWith("pi_")
            ? search.findLatestRevision(reference)
            : search.findByReference(reference);
    if (match.hasView()) {
      requireMatchingKind(id.get(), match.getView().getOperation());
    }
    return createTimeline(reference, match, null);
  }

  /**
   * Answers 404 if the prefix of {@code id} names another kind of object than {@code operation}.
   * All kinds and merchants share one range of references, so it may be another merchant's.
   */
  static void requireMatchingKind(String id, Operation operation) {
    OperationKind kind = operation.getKind();
    boolean isMatch =
        switch (id.substring(0, id.indexOf('_') + 1).strip().toLowerCase(Locale.ROOT)) {
          case "pi_", "ch_" -> Operations.isPayment(kind);
          case "re_" -> Operations.isRefund(kind);
          default -> true;
        };
    if (!isMatch && kind != OperationKind.TOMBSTONE) {
      throw new AdminException(
          HTTP_NOT_FOUND,
          "The ledger has no such payment or refund. The reference %s belongs to an operation of kind=%s"
              .formatted(
                  AcquirerReferences.formatReference(operation.getReference()),
                  kind.name().toLowerCase(Locale.ROOT)));
    }
  }

  private Timeline readByKey(String merchantId, String key) {
    int merchant = MerchantAdminApi.parseMerchantId(merchantId);
    List<FindOperationResponse> matches =
        KeyEncodings.listEncodings(key).stream()
            .map(encodedKey -> search.findByKey(merchant, encodedKey))
            .filter(found -> found.hasView() && getKind(found) != OperationKind.PAYMENT_METHOD)
            .toList();
    if (matches.isEmpty()) {
      throw createNotFoundError();
    }
    String otherId =
        matches.size() == 1 ? null : formatId(getPaymentReference(matches.getLast().getView()));
    return createTimeline(
        getPaymentReference(matches.getFirst().getView()), matches.getFirst(), otherId);
  }

  /** {@code match} is the answer for {@code reference}: the payment, a part of it, or nothing. */
  private Timeline createTimeline(
      long reference, FindOperationResponse match, @Nullable String sameKeyPaymentId) {
    long paymentReference = match.hasView() ? findPaymentReference(match) : reference;
    FindOperationResponse root =
        match.getView().getOperation().getReference() == paymentReference
            ? match
            : search.findByReference(paymentReference);
    boolean isPayment = root.hasView() && Operations.isPayment(getKind(root));
    Map<Long, FindOperationResponse> parts = new LinkedHashMap<>();
    if (isPayment) {
      parts.put(paymentReference, root);
      addParts(root.getFollowUpsList(), parts);
    }
    if (match.getView().hasPayment()) {
      // The payment's state does not name a capture that failed.
      addParts(List.of(match.getView().getOperation()), parts);
    }
    LedgerSearch.Exceptions scan =
        search.findExceptions(isPayment ? List.copyOf(parts.keySet()) : List.of(paymentReference));
    if (!isPayment && scan.exceptions().isEmpty()) {
      throw createNotFoundError();
    }
    List<TimelineEntry> entries = new ArrayList<>();
    for (SettlementException exception : scan.exceptions()) {
      entries.add(TimelineEntries.describeException(exception));
      addParts(search.findStrayRefunds(exception), parts);
    }
    entries.addAll(TimelineEntries.describeOperations(parts, wallClock.getAsLong()));
    entries.sort(Comparator.comparingLong(TimelineEntry::timeMs));
    return isPayment
        ? describePayment(
            root, List.copyOf(parts.values()), sameKeyPaymentId, scan.isComplete(), entries)
        : describeUnknownCharge(scan, entries);
  }

  /**
   * Reads each operation and its further attempts, for whether they are in doubt or have settled.
   */
  private void addParts(List<Operation> operations, Map<Long, FindOperationResponse> parts) {
    Set<Long> references = new TreeSet<>();
    for (Operation operation : operations) {
      references.add(operation.getReference());
      references.add(Attempts.getAttemptReference(operation));
      references.add(Attempts.getLastSentReference(operation));
      references.addAll(LedgerExport.listFailedReferences(operation));
    }
    for (FindOperationResponse found : search.findByReferences(List.copyOf(references))) {
      parts.put(found.getView().getOperation().getReference(), found);
    }
  }

  private long findPaymentReference(FindOperationResponse match) {
    return getKind(match) == OperationKind.STRAY_REFUND
        ? search
            .findStrayChargeReference(match.getView().getOperation())
            .orElseThrow(TimelineReader::createNotFoundError)
        : getPaymentReference(match.getView());
  }

  private static Timeline describePayment(
      FindOperationResponse root,
      List<FindOperationResponse> parts,
      @Nullable String sameKeyPaymentId,
      boolean areExceptionsComplete,
      List<TimelineEntry> entries) {
    Operation payment = root.getView().getOperation();
    PaymentState state = root.getView().getState();
    return new Timeline(
        formatId(Revisions.getRootReference(payment)),
        MerchantIds.formatId(payment.getMerchant()),
        KeyEncodings.decodeKey(payment.getIdempotencyKey()),
        payment.getAmount(),
        payment.getCurrency(),
        TimelineEntries.formatAmount(payment.getAmount(), payment.getCurrency()),
        state.getCapturedAmount(),
        state.getRefundedAmount(),
        state.getRefundingAmount(),
        PaymentStatus.getStatus(payment, state).getLabel(),
        Operations.getOutcomeLabel(payment.getOutcome()),
        payment.getAcquirer(),
        References.getShard(payment.getReference()),
        parts.stream().anyMatch(FindOperationResponse::getIsInDoubt),
        parts.stream()
            .anyMatch(part -> part.getView().getIsSettled() && !Operations.isRefund(getKind(part))),
        sameKeyPaymentId,
        areExceptionsComplete,
        entries);
  }

  /** Describes a transaction that only the acquirer knows, as after a restore with a gap. */
  private static Timeline describeUnknownCharge(
      LedgerSearch.Exceptions scan, List<TimelineEntry> entries) {
    SettlementException exception = scan.exceptions().getFirst();
    AcquirerTransaction transaction = exception.getTransaction();
    return new Timeline(
        formatId(transaction.getReference()),
        null,
        null,
        transaction.getAmount(),
        transaction.getCurrency(),
        TimelineEntries.formatAmount(transaction.getAmount(), transaction.getCurrency()),
        0,
        0,
        0,
        NOT_IN_LEDGER,
        NOT_IN_LEDGER,
        exception.getKey().getAcquirer(),
        References.getShard(transaction.getReference()),
        false,
        false,
        null,
        scan.isComplete(),
        entries);
  }

  /** Accepts any object's id or a bare acquirer reference, in either letter case. */
  private static long parseReference(String id) {
    String digits = id.substring(id.indexOf('_') + 1).strip();
    return References.parseId("", digits.toUpperCase(Locale.ROOT))
        .orElseThrow(() ->
            new AdminException(
                HTTP_BAD_REQUEST, "'" + id + "' is not a payment id or a reference"));
  }

  private static long getPaymentReference(OperationView view) {
    long paymentReference = view.getOperation().getPaymentReference();
    return paymentReference == 0 ? view.getOperation().getReference() : paymentReference;
  }

  private static OperationKind getKind(FindOperationResponse found) {
    return found.getView().getOperation().getKind();
  }

  private static String formatId(long reference) {
    return References.formatId("pi_", reference);
  }

  private static AdminException createNotFoundError() {
    return new AdminException(HTTP_NOT_FOUND, "The ledger has no such payment");
  }
}
