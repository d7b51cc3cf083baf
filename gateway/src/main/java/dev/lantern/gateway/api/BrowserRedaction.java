package dev.lantern.gateway.api;

import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Removes from a response what only the merchant may see. A new field is hidden by default. */
final class BrowserRedaction {
  private static final Set<String> VISIBLE_FIELDS =
      Set.of(
          """
          amount billing_details canceled_at cancellation_reason capture_method card client_secret \
          confirmation_method created currency description id last_payment_error last_setup_error \
          livemode next_action object outcome payment_method payment_method_types receipt_email \
          setup_future_usage shipping status type usage\
          """
              .split(" "));

  private BrowserRedaction() {}

  /** Redacts each API object within {@code node}. */
  static void redactObjects(JsonNode node) {
    if (node instanceof ObjectNode object) {
      if (object.has("object")) {
        object.retain(VISIBLE_FIELDS);
      }
      object.remove(List.of("charge", "fingerprint"));
    }
    node.forEach(BrowserRedaction::redactObjects);
  }
}
