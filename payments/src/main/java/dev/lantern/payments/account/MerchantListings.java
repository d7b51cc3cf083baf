package dev.lantern.payments.account;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.ListOperationsOrBuilder;
import dev.lantern.payments.proto.Listing;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Each merchant's operations in time order, for one shard. The newest page of a listing is part of
 * the cached account, and a full page is stored under its first time. An operation therefore costs
 * no write of its own, and any cursor is one seek away.
 */
public final class MerchantListings {
  /** The order of every listing, oldest first, within a shard and across shards. */
  public static final Comparator<ListCursor> CURSOR_ORDER =
      Comparator.comparingLong(ListCursor::getTimeMs).thenComparingLong(ListCursor::getReference);

  private record ListingUpdate(
      ShardStorage storage, int merchant, Listing listing, long timeMs, long sequence)
      implements AccountUpdate {
    @Override
    public void applyTo(MerchantAccount account) {
      ListingTail tail = account.getTail(listing);
      if (tail.isFullBefore(timeMs)) {
        byte[] page = tail.copyPage();
        storage.putDeferrableEntry(
            TableKeys.createListingKey(merchant, listing, ListingPage.readFirstTimeMs(page)), page);
        tail.clearEntries();
      }
      tail.appendEntry(timeMs, sequence);
    }
  }

  private final int shard;
  private final ShardStorage storage;
  private final MerchantAccounts accounts;
  private final SubsetListings subsets;
  private final LongSupplier expiredTimeSource;

  /** Entries before the time of {@code expiredTimeSource} can name expired records. */
  public MerchantListings(
      int shard, ShardStorage storage, MerchantAccounts accounts, LongSupplier expiredTimeSource) {
    this.expiredTimeSource = expiredTimeSource;
    this.shard = shard;
    this.storage = storage;
    this.accounts = accounts;
    this.subsets = new SubsetListings(storage);
  }

  /** Returns the order in which {@code query} takes entries. */
  public static Comparator<ListCursor> getOrder(ListOperations query) {
    return query.getOldestFirst() ? CURSOR_ORDER : CURSOR_ORDER.reversed();
  }

  /** Returns whether {@code cursor} lies between the exclusive bounds of {@code query}. */
  public static boolean isWithinBounds(ListOperationsOrBuilder query, ListCursor cursor) {
    return CURSOR_ORDER.compare(cursor, query.getNewerThan()) > 0
        && (!query.hasOlderThan() || CURSOR_ORDER.compare(cursor, query.getOlderThan()) < 0);
  }

  /** Adds an entry. {@code timeMs} is never below that of the listing's previous entry. */
  public void appendEntry(int merchant, Listing listing, long timeMs, long reference) {
    if (SubsetListings.isSubset(listing)) {
      subsets.appendEntry(merchant, listing, timeMs, reference);
      return;
    }
    accounts.queueUpdate(
        new ListingUpdate(storage, merchant, listing, timeMs, References.getSequence(reference)));
  }

  /** Returns the entries that {@code request} selects, and one more if there is one. */
  public ListEntries findEntries(ListOperations request) {
    long expiredTimeMs = expiredTimeSource.getAsLong();
    ListOperations query =
        request.getNewerThan().getTimeMs() >= expiredTimeMs || expiredTimeMs == 0
            ? request
            : request.toBuilder()
                .setNewerThan(ListCursor.newBuilder().setTimeMs(expiredTimeMs))
                .build();
    int count = query.getLimit() + 1;
    MerchantAccount account = accounts.readAccount(query.getMerchant());
    List<ListCursor> entries = new ArrayList<>();
    for (Listing listing : query.getListingsList()) {
      if (SubsetListings.isSubset(listing)) {
        entries.addAll(subsets.findEntries(query, listing, count));
        continue;
      }
      ListingTail tail = account.getTail(listing);
      if (!tail.isEmpty()) {
        collectEntries(query, tail.copyPage(), entries);
        entries.addAll(findStoredEntries(query, listing, count));
      }
    }
    return ListEntries.newBuilder()
        .addAllEntries(entries.stream().sorted(getOrder(query)).distinct().limit(count).toList())
        .build();
  }

  private List<ListCursor> findStoredEntries(ListOperations query, Listing listing, int count) {
    int merchant = query.getMerchant();
    long endTimeMs = query.hasOlderThan() ? query.getOlderThan().getTimeMs() + 1 : Long.MAX_VALUE;
    long startTimeMs = Math.max(0, query.getNewerThan().getTimeMs());
    List<ListCursor> entries = new ArrayList<>();
    if (startTimeMs >= endTimeMs) {
      return entries;
    }
    byte[] startKey = TableKeys.createListingKey(merchant, listing, startTimeMs);
    storage.scanEntries(
        startKey,
        TableKeys.createListingKey(merchant, listing, endTimeMs),
        !query.getOldestFirst(),
        (key, page) -> {
          collectEntries(query, page, entries);
          return entries.size() < count;
        });
    // The page that starts before the lower bound can extend past it.
    storage.scanEntries(
        TableKeys.createListingKey(merchant, listing, 0),
        startKey,
        true,
        (key, page) -> {
          collectEntries(query, page, entries);
          return false;
        });
    return entries;
  }

  private void collectEntries(ListOperations query, byte[] page, List<ListCursor> entries) {
    for (ListingPage.Entry entry : ListingPage.decodeEntries(page)) {
      ListCursor cursor =
          ListCursor.newBuilder()
              .setTimeMs(entry.timeMs())
              .setReference(References.createReference(shard, entry.sequence()))
              .build();
      if (isWithinBounds(query, cursor)) {
        entries.add(cursor);
      }
    }
  }
}
