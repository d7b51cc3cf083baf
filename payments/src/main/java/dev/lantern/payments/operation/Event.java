package dev.lantern.payments.operation;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.util.List;
import java.util.Optional;

/**
 * One event of a final operation.
 *
 * @param view the operation with the state right after it
 */
public record Event(OperationView view, EventType type) {
  /** Returns the events of {@code view}, in the order of their indexes. */
  public static List<Event> listEvents(OperationView view) {
    return EventType.findTypes(view.getOperation()).map(type -> new Event(view, type)).toList();
  }

  public static Optional<Event> findEvent(OperationView view, int index) {
    return listEvents(view).stream().filter(event -> event.type.getIndex() == index).findFirst();
  }

  /**
   * Returns what the events of a capture or refund need of its payment's {@code previousState},
   * which later operations change.
   */
  public static PaymentState computeStateAfter(
      Operation intent, Outcome outcome, PaymentState previousState) {
    if (!Operations.isRefund(intent.getKind()) || outcome != Outcome.APPROVED) {
      return PaymentState.getDefaultInstance();
    }
    return PaymentState.newBuilder()
        .addAllDisputes(previousState.getDisputesList())
        .setCaptureReference(previousState.getCaptureReference())
        .setCapturedAmount(previousState.getCapturedAmount())
        .setRefundedAmount(previousState.getRefundedAmount() + intent.getAmount())
        .build();
  }

  public Operation getOperation() {
    return view.getOperation();
  }
}
