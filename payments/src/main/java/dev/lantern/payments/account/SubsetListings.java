package dev.lantern.payments.account;

import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The listings of captures, expiries, postings, disputes and customers' events. Each entry is a
 * table key of its own, so that the cached accounts, which every sale updates, do not grow.
 */
public final class SubsetListings {
  private static final ListCursor LAST_CURSOR =
      ListCursor.newBuilder().setTimeMs(Long.MAX_VALUE).build();

  private final ShardStorage storage;

  SubsetListings(ShardStorage storage) {
    this.storage = storage;
  }

  static boolean isSubset(Listing listing) {
    return listing == Listing.CHARGE_CAPTURED
        || listing == Listing.CHARGE_EXPIRED
        || listing == Listing.POSTINGS
        || listing == Listing.PAYOUT_EVENTS
        || listing == Listing.CUSTOMER_EVENTS
        || listing == Listing.DISPUTES
        || listing == Listing.DISPUTE_EVENTS;
  }

  void appendEntry(int merchant, Listing listing, long timeMs, long reference) {
    storage.putDeferrableEntry(
        TableKeys.createSubsetKey(merchant, listing, createCursor(timeMs, reference)), new byte[0]);
  }

  /** Returns up to {@code count} entries within the bounds of {@code query}, in its order. */
  List<ListCursor> findEntries(ListOperations query, Listing listing, int count) {
    return scanCursors(
        storage,
        query,
        count,
        cursor -> TableKeys.createSubsetKey(query.getMerchant(), listing, cursor));
  }

  /** The same for any keys that end with the two numbers of a cursor. */
  public static List<ListCursor> scanCursors(
      ShardStorage storage,
      ListOperations query,
      int count,
      Function<ListCursor, byte[]> keyFactory) {
    ListCursor start = query.getNewerThan();
    ListCursor end = query.hasOlderThan() ? query.getOlderThan() : LAST_CURSOR;
    List<ListCursor> entries = new ArrayList<>();
    if (MerchantListings.CURSOR_ORDER.compare(start, end) >= 0) {
      return entries;
    }
    storage.scanEntries(
        keyFactory.apply(start),
        keyFactory.apply(end),
        !query.getOldestFirst(),
        (key, _) -> {
          ByteBuffer numbers = ByteBuffer.wrap(key).position(key.length - 2 * Long.BYTES);
          ListCursor cursor = createCursor(numbers.getLong(), numbers.getLong());
          if (MerchantListings.isWithinBounds(query, cursor)) {
            entries.add(cursor);
          }
          return entries.size() < count;
        });
    return entries;
  }

  private static ListCursor createCursor(long timeMs, long reference) {
    return ListCursor.newBuilder().setTimeMs(timeMs).setReference(reference).build();
  }
}
