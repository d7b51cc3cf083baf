package dev.lantern.payments.shard;

import dev.lantern.common.runtime.RecordErrorListener;

/**
 * Ends a leader's request, timer or callback at a missing record, in place of the process. Such a
 * task changes no replicated state. Its client gets no response, and fails at its timeout.
 */
record RecordGuard(RecordErrorListener listener) {
  /** Returns false if {@code task} stopped at a missing record, which is then reported. */
  boolean runTask(Runnable task) {
    try {
      task.run();
      return true;
    } catch (MissingRecordException e) {
      reportError(e);
      return false;
    }
  }

  Runnable wrapTask(Runnable task) {
    return () -> runTask(task);
  }

  void reportError(MissingRecordException error) {
    listener.reportError(error.getReference(), error);
  }
}
