package dev.lantern.payments.merchants;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the merchants. Lookups are lock-free and allowed on any thread; one {@link
 * MerchantSynchronizer} writes.
 */
public final class MerchantDirectory {
  private volatile Table table = new Table();
  private @Nullable Table loadingTable = new Table();
  private volatile boolean isLoaded;
  private volatile OptionalLong synchronizedNanos = OptionalLong.empty();

  /**
   * Returns whether the first complete copy has arrived. Until then every lookup fails, which must
   * be answered with a retryable error and not as a wrong key.
   */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** Records that the copy had every change of the system shard at {@code nowNanos}. */
  public void recordSynchronization(long nowNanos) {
    synchronizedNanos = OptionalLong.of(nowNanos);
  }

  /** Returns the time since the last synchronization, or 0 before the first. */
  public long getAgeNanos(long nowNanos) {
    return nowNanos - synchronizedNanos.orElse(nowNanos);
  }

  /** Returns the owner of {@code apiKey}, disabled or not; null for an unknown or revoked key. */
  public @Nullable Merchant findByApiKey(String apiKey) {
    return table.merchantsByKeyHash.get(ApiKeys.hashKey(apiKey));
  }

  public @Nullable Merchant findByNumber(int number) {
    return table.merchantsByNumber.get(number);
  }

  /** Returns what acquirers are told about a merchant; nothing for an unknown one. */
  public CardAcceptor getAcceptor(int number) {
    Merchant merchant = findByNumber(number);
    return merchant == null ? CardAcceptor.getDefaultInstance() : merchant.details().getAcceptor();
  }

  /** Returns at most {@code limit} merchants with numbers above {@code afterNumber}, in order. */
  public List<Merchant> listMerchants(int afterNumber, int limit) {
    Table currentTable = table;
    return currentTable.numbers.tailSet(afterNumber, false).stream()
        .map(currentTable.merchantsByNumber::get)
        .limit(limit)
        .toList();
  }

  /** Applies the next page of changes. A reload replaces the visible copy only when complete. */
  public void applyChanges(MerchantChanges changes) {
    if (changes.getIsReset()) {
      loadingTable = new Table();
    }
    Table targetTable = loadingTable == null ? table : loadingTable;
    changes.getMerchantsList().forEach(targetTable::putMerchant);
    if (!changes.getHasMore()) {
      table = targetTable;
      loadingTable = null;
      isLoaded = true;
    }
  }

  private static final class Table {
    private final Map<ByteString, Merchant> merchantsByKeyHash = new ConcurrentHashMap<>();
    private final Map<Integer, Merchant> merchantsByNumber = new ConcurrentHashMap<>();
    private final NavigableSet<Integer> numbers = new ConcurrentSkipListSet<>();

    /** Adds before it removes, so that a key in both versions never fails a concurrent lookup. */
    private void putMerchant(MerchantRecord record) {
      Merchant merchant = Merchant.fromRecord(record);
      for (ApiKeyRecord key : record.getApiKeysList()) {
        merchantsByKeyHash.put(key.getHash(), merchant);
      }
      Merchant previous = merchantsByNumber.put(merchant.number(), merchant);
      if (previous != null) {
        for (ApiKeyRecord key : previous.details().getApiKeysList()) {
          if (!record.getApiKeysList().contains(key)) {
            merchantsByKeyHash.remove(key.getHash());
          }
        }
      }
      numbers.add(merchant.number());
    }
  }
}
