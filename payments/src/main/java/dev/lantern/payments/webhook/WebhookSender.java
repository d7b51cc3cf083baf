package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.function.Consumer;

/** Posts events to merchants' servers, for one event loop. */
@FunctionalInterface
public interface WebhookSender {
  /** The longest time until a result. */
  long TIMEOUT_MS = 10_000;

  /** What became of one request. */
  enum Result {
    /** A 2xx status. */
    ACKNOWLEDGED,
    /** Any other status. */
    REJECTED,
    /** No complete response. */
    UNREACHABLE
  }

  /**
   * Sends {@code event} once. {@code onResult} runs once, later, on the caller's loop. Canceling
   * closes the request's connection, after which {@code onResult} may or may not run.
   */
  Cancellable sendEvent(WebhookEndpoint endpoint, Event event, Consumer<Result> onResult);
}
