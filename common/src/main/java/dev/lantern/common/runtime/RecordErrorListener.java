package dev.lantern.common.runtime;

/** Receives the errors that concern one stored record, and that must not halt the node. */
@FunctionalInterface
public interface RecordErrorListener {
  /** For simulations and tests, in which such an error is a violated invariant. */
  RecordErrorListener FATAL =
      (reference, cause) -> {
        throw new IllegalStateException("Cannot read reference=" + reference, cause);
      };

  /** Callable from any thread. */
  void reportError(long reference, RuntimeException cause);
}
