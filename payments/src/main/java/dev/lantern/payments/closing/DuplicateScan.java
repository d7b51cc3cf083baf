package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Voids duplicates while their batch is open, because the reversal limit may not clear a day's
 * duplicates in one drain margin (S4). Each pass reads the recent end of the list, and asks the
 * shards only about references that occur twice. No close relies on it.
 */
final class DuplicateScan {
  private static final long PERIOD_MS = TimeUnit.MINUTES.toMillis(5);

  /** Limits the load on the gateway loop, which also serves payments. */
  static final long PAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Bounds the memory. Copies that are more lines apart are left to the close. */
  private static final int WINDOW_SIZE = 50_000;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final BooleanSupplier isCloseNear;
  private final SequencedMap<Long, AcquirerTransaction> linesByReference = new LinkedHashMap<>();
  private long nextPassNanos;
  private boolean isRunning;
  private long batchId;

  /** The cursor at which the pass before the last one ended. */
  private long startCursor;

  private long lastEndCursor;

  /** No page is read while {@code isCloseNear} holds. */
  DuplicateScan(AcquirerSession session, BooleanSupplier isCloseNear) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.isCloseNear = isCloseNear;
    endPass();
  }

  /** Returns a cursor that precedes at least the last period's lines of {@code oldestBatchId}. */
  long getStartCursor(long oldestBatchId) {
    return oldestBatchId == batchId ? startCursor : 0;
  }

  void startPassIfDue() {
    if (isRunning || session.getNowNanos() - nextPassNanos < 0) {
      return;
    }
    isRunning = true;
    shards.readStatuses(progress -> {
      if (progress.getBatchId() != batchId) {
        batchId = progress.getBatchId();
        startCursor = 0;
        lastEndCursor = 0;
      }
      boolean hasUnreadLines = startCursor == 0 || progress.getIdleMs() < 3 * PERIOD_MS;
      if (hasUnreadLines && !progress.isHeld() && !progress.isAnyShardAt(BatchStage.DRAINING)) {
        readPage(progress, startCursor);
      } else {
        endPass();
      }
    });
  }

  private void readPage(BatchProgress progress, long cursor) {
    if (isCloseNear.getAsBoolean()) {
      endPass();
      return;
    }
    session.tryAcquirerCall(
        ReportReader.createListCall(cursor),
        page -> {
          if (page.getStatus() == Status.OK) {
            Reconciliation.voidListedStrays(
                session,
                progress,
                findRepeatedLines(page),
                _ -> {},
                () -> finishPage(progress, page));
          } else {
            endPass();
          }
        });
  }

  private void finishPage(BatchProgress progress, AcquirerResult page) {
    if (page.getHasMore()) {
      session.schedule(PAGE_DELAY_NANOS, () -> readPage(progress, page.getNextCursor()));
      return;
    }
    // Passes overlap, because a line can be invisible or undecided in the first that reaches it.
    startCursor = lastEndCursor;
    lastEndCursor = page.getNextCursor();
    endPass();
  }

  private List<AcquirerTransaction> findRepeatedLines(AcquirerResult page) {
    List<AcquirerTransaction> repeatedLines = new ArrayList<>();
    for (AcquirerTransaction line : page.getTransactionsList()) {
      AcquirerTransaction earlier = linesByReference.put(line.getReference(), line);
      if (earlier != null) {
        repeatedLines.add(earlier);
        repeatedLines.add(line);
      } else if (linesByReference.size() > WINDOW_SIZE) {
        linesByReference.pollFirstEntry();
      }
    }
    return repeatedLines;
  }

  private void endPass() {
    linesByReference.clear();
    isRunning = false;
    nextPassNanos = session.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(PERIOD_MS);
  }
}
