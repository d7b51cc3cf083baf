package dev.lantern.gateway.objects;

import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;

/**
 * An event's id is its operation's id, followed by the event's index unless that is 0. An approved
 * capture continues the indexes of its payment, so that its event keeps its id in an adoption.
 */
public final class EventIds {
  private EventIds() {}

  public static String formatId(Event event) {
    Operation operation = event.getOperation();
    int index = event.type().getIndex();
    if (operation.getDecision().getHasPaymentEventId()) {
      return ObjectType.EVENT.formatId(operation.getPaymentReference()) + Math.max(1, index);
    }
    String operationId = ObjectType.EVENT.formatId(operation.getReference());
    return index == 0 ? operationId : operationId + index;
  }

  /** Returns whether {@code id} would name an event of the capture of {@code operation}. */
  public static boolean isCaptureEventId(String id, Operation operation) {
    String operationId = ObjectType.EVENT.formatId(operation.getReference());
    return operation.getKind() == OperationKind.AUTHORIZATION
        && (id.equals(operationId + 1)
            || id.equals(operationId + EventType.CHARGE_CAPTURED.getIndex()));
  }
}
