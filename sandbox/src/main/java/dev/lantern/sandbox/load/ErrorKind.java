package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import org.jspecify.annotations.Nullable;

/** The ways in which a request fails for its merchant. */
public enum ErrorKind {
  CONNECT,
  RESET,
  TIMEOUT,
  HTTP_429,
  HTTP_5XX,
  /** The generator was at one of its own limits, so the run understates the load. */
  NOT_SENT;

  /** Returns null if {@code exchange} is no error. */
  static @Nullable ErrorKind classify(Exchange exchange) {
    if (exchange.getResult() == Result.NO_RESPONSE) {
      return switch (exchange.getFailure()) {
        case CONNECT_FAILED -> CONNECT;
        case TIMEOUT -> TIMEOUT;
        case NOT_SENT -> NOT_SENT;
        // Histories of release 0.1.0 do not name the failure.
        case RESET, NO_FAILURE, UNRECOGNIZED -> RESET;
      };
    }
    if (exchange.getHttpStatus() == 429) {
      return HTTP_429;
    }
    return exchange.getHttpStatus() >= 500 ? HTTP_5XX : null;
  }
}
