package dev.lantern.payments.account;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MerchantListingsTest {
  private static final int MERCHANT = 1;

  private final ShardStorage storage =
      new MemoryShardStorage(new SimulatedWorld(1).startProcess("store"));
  private final MerchantListings listings =
      new MerchantListings(1, storage, new MerchantAccounts(storage), () -> 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 200})
  void everyCursorFindsItsNeighborsWhenTimesRepeat(int entriesPerMillisecond) {
    List<ListCursor> entries = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      // Decisions within one millisecond arrive in descending order of reference.
      long reference = References.createReference(1, 1_000 - index);
      long timeMs = 1 + index / entriesPerMillisecond;
      listings.appendEntry(MERCHANT, Listing.PAYMENT_SUCCEEDED, timeMs, reference);
      entries.add(ListCursor.newBuilder().setTimeMs(timeMs).setReference(reference).build());
    }
    entries.sort(MerchantListings.getOrder(createQuery(MERCHANT).setOldestFirst(true).build()));

    for (int index = 2; index < entries.size() - 2; index++) {
      ListCursor cursor = entries.get(index);
      assertThat(findEntries(createQuery(MERCHANT).setOlderThan(cursor)))
          .containsExactly(entries.get(index - 1), entries.get(index - 2));
      assertThat(findEntries(createQuery(MERCHANT).setNewerThan(cursor).setOldestFirst(true)))
          .containsExactly(entries.get(index + 1), entries.get(index + 2));
    }
  }

  @Test
  void accountsSurviveEvictionFromCache() {
    int merchantCount = 150_000;
    for (int merchant = 1; merchant <= merchantCount; merchant++) {
      listings.appendEntry(
          merchant, Listing.PAYMENT_SUCCEEDED, 1, References.createReference(1, merchant));
    }

    for (int merchant = 1; merchant <= merchantCount; merchant += 97) {
      assertThat(findEntries(createQuery(merchant)))
          .map(ListCursor::getReference)
          .containsExactly(References.createReference(1, merchant));
    }
  }

  private List<ListCursor> findEntries(ListOperations.Builder query) {
    return listings.findEntries(query.build()).getEntriesList();
  }

  private static ListOperations.Builder createQuery(int merchant) {
    return ListOperations.newBuilder()
        .setMerchant(merchant)
        .addListings(Listing.PAYMENT_SUCCEEDED)
        .setLimit(1);
  }
}
