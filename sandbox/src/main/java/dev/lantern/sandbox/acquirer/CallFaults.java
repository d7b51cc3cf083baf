package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The faults that affect a share of one acquirer's calls. Thread-safe. */
final class CallFaults {
  /** What a fault does to one call. */
  enum Effect {
    NONE,
    REJECTION,
    ERROR_BEFORE_PROCESSING,
    ERROR_AFTER_PROCESSING,
    PARTIAL_APPROVAL;

    boolean preventsProcessing() {
      return this == REJECTION || this == ERROR_BEFORE_PROCESSING;
    }
  }

  private record Rule(
      SimulatorMode mode, Set<KindCase> kinds, double percent, boolean isPermanent) {}

  private static final Set<KindCase> ALL_KINDS =
      EnumSet.complementOf(EnumSet.of(KindCase.KIND_NOT_SET));

  private final List<Rule> rules = new CopyOnWriteArrayList<>();

  void addRule(SimulatorMode mode, ModeRequest request) {
    if (!(request.percent() > 0 && request.percent() <= 100)) {
      throw new IllegalArgumentException(
          "--percent must be above 0 and at most 100, got " + request.percent());
    }
    Set<KindCase> kinds =
        switch (mode) {
          case REJECT_RECOVERY -> EnumSet.of(KindCase.INQUIRE, KindCase.REVERSE);
          case PARTIAL_APPROVAL -> EnumSet.of(KindCase.AUTHORIZE);
          default -> parseKinds(request.calls());
        };
    rules.add(new Rule(mode, kinds, request.percent(), request.isPermanent()));
  }

  void clearRules() {
    rules.clear();
  }

  Effect drawEffect(AcquirerCall call) {
    for (Rule rule : rules) {
      if (!rule.kinds().contains(call.getKindCase())) {
        continue;
      }
      RandomGenerator random =
          rule.isPermanent()
              ? new SplittableRandom(31 * getItem(call) + call.getKindCase().getNumber())
              : ThreadLocalRandom.current();
      if (random.nextDouble(100) < rule.percent()) {
        return switch (rule.mode()) {
          case SERVER_ERROR ->
              random.nextBoolean() ? Effect.ERROR_BEFORE_PROCESSING : Effect.ERROR_AFTER_PROCESSING;
          case PARTIAL_APPROVAL -> Effect.PARTIAL_APPROVAL;
          default -> Effect.REJECTION;
        };
      }
    }
    return Effect.NONE;
  }

  /** Returns the transaction, reference, batch or page that {@code call} is about. */
  private static long getItem(AcquirerCall call) {
    return switch (call.getKindCase()) {
      case AUTHORIZE -> call.getAuthorize().getOperation().getReference();
      case CAPTURE -> call.getCapture().getAuthorizationTransactionId();
      case REFUND -> call.getRefund().getChargeTransactionId();
      case INQUIRE -> call.getInquire().getReference();
      case REVERSE -> call.getReverse().getOperation().getReference();
      case LIST_TRANSACTIONS -> call.getListTransactions().getCursor();
      case UPLOAD_BATCH_PART -> call.getUploadBatchPart().getBatchId();
      case CLOSE_BATCH -> call.getCloseBatch().getBatchId();
      case INQUIRE_BATCH -> call.getInquireBatch().getBatchId();
      case LIST_SETTLED -> call.getListSettled().getBatchId();
      case LIST_DISPUTES, KIND_NOT_SET -> 0;
    };
  }

  private static Set<KindCase> parseKinds(List<String> labels) {
    return labels.isEmpty()
        ? ALL_KINDS
        : EnumSet.copyOf(labels.stream().map(CallFaults::parseKind).toList());
  }

  private static KindCase parseKind(String label) {
    return ALL_KINDS.stream()
        .filter(kind -> getLabel(kind).equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "Unknown call kind '%s': expected one of %s"
                    .formatted(label, ALL_KINDS.stream().map(CallFaults::getLabel).toList())));
  }

  private static String getLabel(KindCase kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
