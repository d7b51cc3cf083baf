package dev.lantern.gateway.objects;

import dev.lantern.payments.operation.Event;

/**
 * An event's id is its operation's id, followed by the event's index unless that is 0. An approved
 * capture continues the indexes of its payment, so that its event keeps its id in an adoption.
 */
public final class EventIds {
  private EventIds() {}

  public static String formatId(Event event) {
    if (event.getOperation().getDecision().getHasPaymentEventId()) {
      return formatCaptureEventId(event.getOperation().getPaymentReference());
    }
    String operationId = ObjectType.EVENT.formatId(event.getOperation().getReference());
    return event.type().getIndex() == 0 ? operationId : operationId + event.type().getIndex();
  }

  public static String formatCaptureEventId(long paymentReference) {
    return ObjectType.EVENT.formatId(paymentReference) + 1;
  }
}
