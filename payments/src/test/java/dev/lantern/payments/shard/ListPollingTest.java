package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.STORES;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.payout.TransactionPages;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A merchant polls a list with the newest item that it has seen as the cursor. */
final class ListPollingTest {
  private static final int PAYMENT_COUNT = 600;

  private final SimulatedShards cluster = new SimulatedShards(4);
  private final List<Long> polledReferences = new ArrayList<>();
  private boolean isPolling = true;

  @ParameterizedTest
  @CsvSource({"PAYMENTS, 0", "PAYMENTS, -1900", "PAYMENT_SUCCEEDED, 0", "PAYMENT_SUCCEEDED, 1900"})
  void skipsNothingAcrossLeaderChangesAndClockErrors(Listing listing, long clockErrorMillis) {
    checkPolling(listing, clockErrorMillis, this::pollList);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1900, 1900})
  void skipsNoFilteredTransaction(long clockErrorMillis) {
    checkPolling(Listing.PAYMENT_SUCCEEDED, clockErrorMillis, this::pollTransactions);
  }

  private void checkPolling(
      Listing listing, long clockErrorMillis, Consumer<ListOperations.Builder> poller) {
    RandomGenerator random = cluster.world.getRandom();
    cluster.world.setLinkModel((_, _, _) -> new long[] {random.nextLong(40_000_000)});
    cluster.getProcess(STORES.getLast()).setWallClockErrorMillis(clockErrorMillis);
    poller.accept(createQuery(listing).setOldestFirst(true));

    for (int index = 0; index < PAYMENT_COUNT; index++) {
      var unused = cluster.startOperation(createSale("key" + index, 100));
      cluster.runForSeconds(0.02);
      if (index % 40 == 10) {
        cluster.shards.get(random.nextInt(4)).stallJournal();
      } else if (index % 40 == 30) {
        cluster.changeLeaders(STORES.get(index / 40 % 2), random.nextBoolean());
      }
    }
    cluster.runForSeconds(20);
    isPolling = false;

    List<Long> expected =
        cluster.listAllPages(createQuery(listing).setOldestFirst(true)).stream()
            .flatMap(page -> getReferences(page).stream())
            .toList();
    assertThat(polledReferences).hasSize(PAYMENT_COUNT).isEqualTo(expected);
  }

  @Test
  void listsAWriteAtOnceAndPutsNothingBehindItOnALeaderWithASlowClock() {
    Operation first = cluster.completeOperation(createSale("first", 100)).getOperation();
    assertThat(listNewest(createQuery(Listing.PAYMENTS))).containsExactly(first.getReference());

    cluster.getProcess(STORES.getLast()).setWallClockErrorMillis(-60_000);
    cluster.changeLeaders(STORES.getLast(), false);
    List<Long> expected = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      expected.add(
          cluster.completeOperation(createSale("key" + index, 100)).getOperation().getReference());
    }

    assertThat(
            listNewest(
                createQuery(Listing.PAYMENTS)
                    .setNewerThan(Operations.getCursor(first, Listing.PAYMENTS))))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void putsNothingBehindACursorThatNoListHasShown() {
    Operation first = cluster.completeOperation(createSale("first", 100)).getOperation();
    ListOperations.Builder query =
        createQuery(Listing.PAYMENTS)
            .setNewerThan(Operations.getCursor(first, Listing.PAYMENTS))
            .setMinJournalTimeMs(first.getCreatedAtMs() + 1);
    cluster.getProcess(STORES.getLast()).setWallClockErrorMillis(-60_000);
    cluster.changeLeaders(STORES.getLast(), false);
    assertThat(listNewest(query)).isEmpty();

    for (int index = 0; index < 12; index++) {
      cluster.completeOperation(createSale("key" + index, 100));
    }

    assertThat(listNewest(query)).hasSize(12);
  }

  @Test
  @ExpectedToFail("2.5: a shard with a slower clock adds entries behind an id until a list uses it")
  void putsNothingBehindAnIdBeforeItsFirstUseAsACursor() {
    Operation first = cluster.completeOperation(createSale("first", 100)).getOperation();
    cluster.getProcess(STORES.getLast()).setWallClockErrorMillis(-1_900);
    cluster.changeLeaders(STORES.getLast(), false);
    for (int index = 0; index < 12; index++) {
      var unused = cluster.startOperation(createSale("key" + index, 100));
    }
    cluster.runForSeconds(5);

    ListOperations.Builder query =
        createQuery(Listing.PAYMENTS)
            .setNewerThan(Operations.getCursor(first, Listing.PAYMENTS))
            .setMinJournalTimeMs(first.getCreatedAtMs() + 1);

    assertThat(listNewest(query)).hasSize(12);
  }

  @Test
  void writesNothingForAPageThatIsAlreadyFinal() {
    cluster.completeOperation(createSale("first", 100));
    listNewest(createQuery(Listing.PAYMENTS));
    int commandCount = cluster.getCommandCount();

    assertThat(listNewest(createQuery(Listing.PAYMENTS))).hasSize(1);

    assertThat(cluster.getCommandCount()).isEqualTo(commandCount);
  }

  private void pollList(ListOperations.Builder query) {
    if (!isPolling) {
      return;
    }
    cluster.queries.listOperations(
        query.build(),
        page -> {
          polledReferences.addAll(getReferences(page));
          for (OperationView view : page.getViewsList()) {
            query.setNewerThan(Operations.getCursor(view.getOperation(), query.getListings(0)));
          }
          pollList(query);
        },
        () -> pollList(query));
  }

  private void pollTransactions(ListOperations.Builder query) {
    if (isPolling) {
      cluster.queries.restrictToFinalEntries(
          query.build(),
          finalQuery -> readTransactions(query, finalQuery),
          () -> pollTransactions(query));
    }
  }

  private void readTransactions(ListOperations.Builder query, ListOperations finalQuery) {
    ReadTransactions request =
        ReadTransactions.newBuilder().setQuery(finalQuery).setCurrency("usd").build();
    cluster.queries.callShards(
        MERCHANT,
        Map.of(1, request, 2, request, 3, request, 4, request),
        TransactionPage.getDefaultInstance(),
        pages -> {
          for (OperationView view : TransactionPages.mergePages(request, pages).getViewsList()) {
            polledReferences.add(view.getOperation().getReference());
            query.setNewerThan(TransactionPages.getCursor(view));
          }
          pollTransactions(query);
        },
        () -> pollTransactions(query));
  }

  private List<Long> listNewest(ListOperations.Builder query) {
    return getReferences(cluster.listAllPages(query).getFirst());
  }

  private static ListOperations.Builder createQuery(Listing listing) {
    return ListOperations.newBuilder().setMerchant(MERCHANT).addListings(listing).setLimit(20);
  }

  private static List<Long> getReferences(OperationPage page) {
    return page.getViewsList().stream().map(view -> view.getOperation().getReference()).toList();
  }
}
