package dev.lantern.payments.client;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.gateway.TransferQueue;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Bounds the pages that one loop reads at once. Each holds its parts until the last arrives. */
final class PageQueue {
  private static final int MAX_PAGE_COUNT = 32;
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class Page {
    TransferQueue.@Nullable Transfer transfer;
    Cancellable timeout = () -> {};
    boolean isStarted;

    void release() {
      Objects.requireNonNull(transfer).release();
    }
  }

  private final Scheduler scheduler;
  private final TransferQueue transfers =
      new TransferQueue((long) MAX_PAGE_COUNT * PageAssembler.MAX_PAGE_BYTES);

  PageQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs either {@code onStart} or {@code onTimeout}. The former gets a task that it must run once,
   * in a later event, when the page's reads have ended.
   */
  void submitPage(int merchant, Consumer<Runnable> onStart, Runnable onTimeout) {
    Page page = new Page();
    page.transfer =
        transfers.addTransfer(
            merchant,
            PageAssembler.MAX_PAGE_BYTES,
            false,
            () -> {
              page.isStarted = true;
              page.timeout.cancel();
              onStart.accept(page::release);
            });
    if (!page.isStarted) {
      page.timeout =
          scheduler.schedule(
              WAIT_TIMEOUT_NANOS,
              () -> {
                page.release();
                onTimeout.run();
              });
    }
  }
}
