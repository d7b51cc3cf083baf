package dev.lantern.payments.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.StoredAccount;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MerchantAccountsTest {
  private static final List<Listing> LISTINGS =
      List.of(Listing.PAYMENTS, Listing.PAYMENT_SUCCEEDED, Listing.REFUND_FAILED);

  private record TailKey(int merchant, Listing listing) {}

  private final ShardStorage storage =
      new MemoryShardStorage(new SimulatedWorld(1).startProcess("store"));
  private MerchantAccounts accounts = new MerchantAccounts(storage);

  @Test
  void storesTheSchemaMessage() {
    addFunds(7, new FundsSource("usd", "a", 300), -5, 0);
    accounts.getAccountForUpdate(7).getTail(Listing.PAYMENTS).appendEntry(64, 2);

    assertThat(accounts.flushAccounts(1)).isTrue();

    byte[] value = Objects.requireNonNull(storage.findEntry(TableKeys.ACCOUNT.createKey(7)));
    assertThat(Records.parseValue(StoredAccount.getDefaultInstance(), value))
        .isEqualTo(
            StoredAccount.newBuilder()
                .addFunds(
                    StoredAccount.Funds.newBuilder()
                        .setCurrency("usd")
                        .setAcquirer("a")
                        .setBatchId(300)
                        .setAmount(-5))
                .addListingTails(ByteString.fromHex("800104"))
                .addAllListingTails(Collections.nCopies(7, ByteString.EMPTY))
                .build());
  }

  @Test
  void newSourceMergesSettledFundsByCurrency() {
    addFunds(1, new FundsSource("usd", "a", 1), 1, 0);
    addFunds(1, new FundsSource("usd", "a", 2), 20, 0);
    addFunds(1, new FundsSource("eur", "a", 1), 300, 0);
    addFunds(1, new FundsSource("usd", "b", 1), 4_000, 0);

    addFunds(1, new FundsSource("eur", "a", 2), 50_000, 1);

    assertThat(readFunds(1))
        .isEqualTo(
            Map.of(
                new FundsSource("usd", "", 0),
                4_001L,
                new FundsSource("eur", "", 0),
                300L,
                new FundsSource("usd", "a", 2),
                20L,
                new FundsSource("eur", "a", 2),
                50_000L));
  }

  @Test
  void matchesModelAcrossEvictionsPartialFlushesAndRestarts() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Map<FundsSource, Long>> expectedFunds = new HashMap<>();
    Map<TailKey, List<ListingPage.Entry>> expectedTails = new HashMap<>();
    for (int step = 0; step < 5_000; step++) {
      int merchant = 1 + random.nextInt(4) + random.nextInt(2) * MerchantAccounts.SLOT_COUNT;
      FundsSource source = new FundsSource("usd", "a", 1 + random.nextInt(30));
      long amount = random.nextLong() >> random.nextInt(16, 64);
      addFunds(merchant, source, amount, 0);
      expectedFunds
          .computeIfAbsent(merchant, _ -> new HashMap<>())
          .merge(source, amount, Long::sum);

      TailKey key = new TailKey(merchant, LISTINGS.get(random.nextInt(LISTINGS.size())));
      ListingTail tail = accounts.getAccountForUpdate(merchant).getTail(key.listing());
      if (tail.isFullBefore(step)) {
        assertThat(ListingPage.decodeEntries(tail.copyPage()))
            .hasSize(64)
            .isEqualTo(expectedTails.remove(key));
        tail.clearEntries();
      }
      ListingPage.Entry entry = new ListingPage.Entry(step, Math.abs(amount));
      tail.appendEntry(entry.timeMs(), entry.sequence());
      expectedTails.computeIfAbsent(key, _ -> new ArrayList<>()).add(entry);

      if (random.nextInt(10) == 0 && accounts.flushAccounts(random.nextInt(5))) {
        accounts = new MerchantAccounts(storage);
      }
    }

    expectedFunds.forEach((merchant, funds) -> assertThat(readFunds(merchant)).isEqualTo(funds));
    expectedTails.forEach((key, entries) -> {
      byte[] page = accounts.readAccount(key.merchant()).getTail(key.listing()).copyPage();
      assertThat(ListingPage.decodeEntries(page)).isEqualTo(entries);
    });
  }

  @Test
  void readIncludesQueuedUpdates() {
    FundsSource source = new FundsSource("usd", "a", 1);
    long updateCount = 2 * MerchantAccounts.MAX_QUEUED_UPDATE_COUNT + 1;
    for (int index = 0; index < updateCount; index++) {
      addFunds(1, source, 1, 0);
    }

    assertThat(readFunds(1)).isEqualTo(Map.of(source, updateCount));
  }

  private void addFunds(int merchant, FundsSource source, long amount, long lastSettledBatchId) {
    accounts.addFunds(
        merchant,
        accounts.getSourceId(source),
        amount,
        held ->
            held.batchId() <= lastSettledBatchId ? new FundsSource(held.currency(), "", 0) : held);
  }

  private Map<FundsSource, Long> readFunds(int merchant) {
    Map<FundsSource, Long> funds = new HashMap<>();
    accounts.readAccount(merchant).forEachSource(funds::put);
    return funds;
  }
}
