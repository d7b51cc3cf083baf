package dev.lantern.payments.resolution;

import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's replicated queue of the approved sales that their hosts have yet to capture (S7). An
 * entry holds all that its call needs, and leaves when the host has confirmed the capture.
 */
public final class CaptureQueue {
  private final Map<String, Map<Long, CaptureEntry>> entriesByAcquirer = new TreeMap<>();
  private Consumer<CaptureEntry> onAdded = _ -> {};
  private Consumer<CaptureEntry> onRemoved = _ -> {};

  public CaptureQueue(List<CaptureEntry> restoredEntries) {
    restoredEntries.forEach(this::putEntry);
  }

  /** Returns a copy of all entries, in an order that every replica shares. */
  public List<CaptureEntry> copyEntries() {
    return entriesByAcquirer.values().stream()
        .flatMap(entries -> entries.values().stream())
        .toList();
  }

  /** Returns a live view, oldest first. */
  public Collection<CaptureEntry> getEntries(String acquirer) {
    return Collections.unmodifiableCollection(
        entriesByAcquirer.getOrDefault(acquirer, Map.of()).values());
  }

  public @Nullable CaptureEntry findEntry(String acquirer, long saleReference) {
    return entriesByAcquirer.getOrDefault(acquirer, Map.of()).get(saleReference);
  }

  /** Returns whether {@code request} is a refund of a sale whose capture is unconfirmed. */
  public boolean blocksRefund(Operation request) {
    return request.getKind() == OperationKind.REFUND
        && findEntry(request.getAcquirer(), request.getPaymentReference()) != null;
  }

  /** Queues the capture of the approved {@code sale}, unless it is queued or needs none. */
  public void addSale(Operation sale) {
    if (sale.getIsCapturedSeparately()
        && findEntry(sale.getAcquirer(), sale.getReference()) == null) {
      CaptureEntry entry =
          CaptureEntry.newBuilder()
              .setAcquirer(sale.getAcquirer())
              .setSale(
                  Transactions.toTransaction(sale).toBuilder()
                      .setMerchant(sale.getMerchant())
                      .setAccountRevision(sale.getAccountRevision()))
              .build();
      putEntry(entry);
      onAdded.accept(entry);
    }
  }

  public void markRefused(CaptureEntry entry) {
    putEntry(entry.toBuilder().setIsRefused(true).build());
  }

  public void removeEntry(CaptureEntry entry) {
    getMutableEntries(entry).remove(entry.getSale().getReference());
    onRemoved.accept(entry);
  }

  void setListeners(Consumer<CaptureEntry> onAdded, Consumer<CaptureEntry> onRemoved) {
    this.onAdded = onAdded;
    this.onRemoved = onRemoved;
  }

  private void putEntry(CaptureEntry entry) {
    getMutableEntries(entry).put(entry.getSale().getReference(), entry);
  }

  private Map<Long, CaptureEntry> getMutableEntries(CaptureEntry entry) {
    return entriesByAcquirer.computeIfAbsent(entry.getAcquirer(), _ -> new LinkedHashMap<>());
  }
}
