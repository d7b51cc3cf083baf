package dev.lantern.replication.gateway;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds the bytes of the large requests or responses that one gateway loop has in progress.
 * Merchants take turns, and none gets more than half of the bytes.
 */
public final class TransferQueue {
  /** A request that waits for, and then holds, {@code byteCount} bytes. */
  public final class Transfer {
    private final int merchant;
    private final int byteCount;
    private final Runnable onStart;
    private boolean isStarted;

    private Transfer(int merchant, int byteCount, Runnable onStart) {
      this.merchant = merchant;
      this.byteCount = byteCount;
      this.onStart = onStart;
    }

    /** Leaves the queue or frees the bytes. Called exactly once. */
    public void release() {
      if (isStarted) {
        addOpenBytes(merchant, -byteCount);
        startTransfers();
      } else {
        waitingByMerchant.computeIfPresent(
            merchant,
            (_, transfers) -> {
              transfers.remove(this);
              return transfers.isEmpty() ? null : transfers;
            });
      }
    }
  }

  private final long maxBytes;
  private final SequencedMap<Integer, SequencedSet<Transfer>> waitingByMerchant =
      new LinkedHashMap<>();
  private final Map<Integer, Long> openBytesByMerchant = new HashMap<>();
  private long openBytes;

  /** The last transfer that starts can exceed {@code maxBytes}, so that any size has its turn. */
  public TransferQueue(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Queues a transfer, before the merchant's others if {@code isUrgent}, and starts what fits. */
  public Transfer addTransfer(int merchant, int byteCount, boolean isUrgent, Runnable onStart) {
    Transfer transfer = new Transfer(merchant, byteCount, onStart);
    SequencedSet<Transfer> transfers =
        waitingByMerchant.computeIfAbsent(merchant, _ -> new LinkedHashSet<>());
    if (isUrgent) {
      transfers.addFirst(transfer);
    } else {
      transfers.addLast(transfer);
    }
    startTransfers();
    return transfer;
  }

  private void startTransfers() {
    while (openBytes < maxBytes) {
      Integer merchant =
          waitingByMerchant.keySet().stream()
              .filter(candidate -> openBytesByMerchant.getOrDefault(candidate, 0L) < maxBytes / 2)
              .findFirst()
              .orElse(null);
      if (merchant == null) {
        return;
      }
      SequencedSet<Transfer> transfers = Objects.requireNonNull(waitingByMerchant.remove(merchant));
      Transfer transfer = transfers.removeFirst();
      if (!transfers.isEmpty()) {
        waitingByMerchant.putLast(merchant, transfers);
      }
      transfer.isStarted = true;
      addOpenBytes(merchant, transfer.byteCount);
      transfer.onStart.run();
    }
  }

  private void addOpenBytes(int merchant, long byteCount) {
    openBytes += byteCount;
    openBytesByMerchant.merge(
        merchant, byteCount, (previous, added) -> previous + added == 0 ? null : previous + added);
  }
}
