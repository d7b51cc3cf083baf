package dev.lantern.gateway.objects;

import dev.lantern.payments.operation.Event;

/** An event's id is its operation's id, followed by the event's index unless that is 0. */
public final class EventIds {
  private static final int OPERATION_ID_LENGTH = ObjectType.EVENT.formatId(0).length();

  private EventIds() {}

  public static String formatId(Event event) {
    String operationId = ObjectType.EVENT.formatId(event.getOperation().getReference());
    return event.type().getIndex() == 0 ? operationId : operationId + event.type().getIndex();
  }

  /** Returns {@code id} without its index. */
  static String getOperationId(String id) {
    return id.substring(0, Math.min(id.length(), OPERATION_ID_LENGTH));
  }
}
