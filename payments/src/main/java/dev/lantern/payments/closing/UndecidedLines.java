package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStage;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;

/**
 * Asks the shards again about the listed sales and refunds that a {@link Reconciliation} found
 * undecided, and voids those that their decisions make strays (S4).
 *
 * <p>A decision by the list or by a late response names only one copy of a request. The next pass
 * would find the others, but it waits for the batch's last open operation and void, which a backlog
 * can delay beyond a host's cutoff.
 */
final class UndecidedLines {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final Set<AcquirerTransaction> lines = new LinkedHashSet<>();
  private boolean isPolling;

  UndecidedLines(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
  }

  /** Ignores a {@code line} that has settled or cannot settle. */
  void addLine(AcquirerTransaction line) {
    if (line.getIsSettled() || line.getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION) {
      return;
    }
    lines.add(line);
    if (!isPolling) {
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    isPolling = !lines.isEmpty();
    if (isPolling) {
      session.schedule(PERIOD_NANOS, this::checkLines);
    }
  }

  private void checkLines() {
    shards.readStatuses(progress -> {
      // No listed stray is voided during a recovery hold (S5). A new submission follows it.
      if (progress.isHeld() || !progress.isAnyShardAt(BatchStage.DRAINING)) {
        lines.clear();
      }
      ConcurrentSteps.runLimited(
          lines.stream().gather(Gatherers.windowFixed(ReportReader.PAGE_SIZE)).toList(),
          1,
          (page, onChecked) -> {
            page.forEach(lines::remove);
            Reconciliation.voidListedStrays(session, progress, page, lines::add, onChecked);
          },
          this::scheduleCheck);
    });
  }
}
