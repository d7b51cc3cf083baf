package dev.lantern.payments.ledger;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.BookSnapshot;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.replication.storage.ShardStorage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One shard's books, and from format 4 a snapshot of them for each hour that had a command. */
public final class Books {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private record BookKey(String acquirer, String currency) {}

  private final ShardStorage storage;
  private final Map<BookKey, Book> books = new LinkedHashMap<>();
  private long nextSnapshotAtMs;
  private long historyStartMs;
  private long lastEmptyAtMs;

  Books(ShardStorage storage, LedgerImage image) {
    this.storage = storage;
    this.nextSnapshotAtMs = image.getNextSnapshotAtMs();
    this.historyStartMs = image.getHistoryStartMs();
    this.lastEmptyAtMs = image.getLastEmptyAtMs();
    for (AcquirerBalances stored : image.getBalancesList()) {
      books.put(new BookKey(stored.getAcquirer(), stored.getCurrency()), new Book(stored));
    }
  }

  /** Returns whether the shard has postings from before format 4. */
  public boolean hasEarlierPostings() {
    return nextSnapshotAtMs == 0 ? !books.isEmpty() : historyStartMs != 0;
  }

  /** Returns the sums of the postings before {@code timeMs}, which is the start of an hour. */
  public BookSnapshot readSnapshot(long timeMs) {
    if (timeMs < historyStartMs) {
      return BookSnapshot.newBuilder().setHistoryStartMs(historyStartMs).build();
    }
    if (timeMs <= lastEmptyAtMs) {
      return BookSnapshot.getDefaultInstance();
    }
    // Nothing was posted between timeMs and the first snapshot from then on.
    BookSnapshot[] snapshot = {captureSnapshot()};
    storage.scanEntries(
        LedgerKeys.BOOK_SNAPSHOT.createKey(timeMs),
        LedgerKeys.BOOK_SNAPSHOT.createKey(Long.MAX_VALUE),
        false,
        (_, value) -> {
          snapshot[0] = Records.parseValue(BookSnapshot.getDefaultInstance(), value);
          return false;
        });
    return snapshot[0];
  }

  /** Precedes every posting at {@code timeMs}. */
  void advanceTime(long timeMs) {
    if (timeMs < nextSnapshotAtMs) {
      return;
    }
    long hourStartMs = timeMs - timeMs % HOUR_MS;
    if (nextSnapshotAtMs == 0 && !books.isEmpty()) {
      historyStartMs = hourStartMs + HOUR_MS;
    }
    nextSnapshotAtMs = hourStartMs + HOUR_MS;
    if (books.isEmpty()) {
      lastEmptyAtMs = hourStartMs;
    } else {
      storage.putEntry(
          LedgerKeys.BOOK_SNAPSHOT.createKey(hourStartMs), captureSnapshot().toByteArray());
    }
  }

  Book getBook(String acquirer, String currency) {
    return books.computeIfAbsent(
        new BookKey(acquirer, currency),
        _ ->
            new Book(
                AcquirerBalances.newBuilder().setAcquirer(acquirer).setCurrency(currency).build()));
  }

  List<AcquirerBalances> listBalances() {
    return books.values().stream().map(Book::toBalances).toList();
  }

  void captureImage(LedgerImage.Builder image) {
    image
        .addAllBalances(listBalances())
        .setNextSnapshotAtMs(nextSnapshotAtMs)
        .setLastEmptyAtMs(lastEmptyAtMs)
        .setHistoryStartMs(historyStartMs);
  }

  private BookSnapshot captureSnapshot() {
    return BookSnapshot.newBuilder().addAllBalances(listBalances()).build();
  }
}
