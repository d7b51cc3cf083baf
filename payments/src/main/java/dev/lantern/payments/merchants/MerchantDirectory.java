package dev.lantern.payments.merchants;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.BillingSettingsChange;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.FeePlan;
import dev.lantern.payments.proto.FeeTerms;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the merchants. Lookups are lock-free and allowed on any thread; one {@link
 * MerchantSynchronizer} writes.
 */
public final class MerchantDirectory {
  /** The plan of each merchant that has no other. It is free until the operator sets it. */
  public static final String DEFAULT_PLAN = "default";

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

  /** Returns what {@code merchant} now pays for a payment in {@code currency}; null if no plan. */
  public @Nullable FeeTerms findFeeTerms(Merchant merchant, String currency) {
    String name = merchant.details().getBilling().getFeePlan();
    FeeSchedule schedule = table.feeSchedules.get(name.isEmpty() ? DEFAULT_PLAN : name);
    return schedule == null ? null : schedule.getTerms(currency);
  }

  public boolean hasFeePlan(String name) {
    return name.equals(DEFAULT_PLAN) || table.feeSchedules.containsKey(name);
  }

  public List<FeePlan> listFeePlans() {
    return new TreeMap<>(table.feeSchedules).values().stream().map(FeeSchedule::getPlan).toList();
  }

  /** Returns the operator's accounts, from which payouts are made. */
  public List<BankAccount> getDebtorAccounts() {
    return table.debtorAccounts;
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
    changes.getBillingSettingsList().forEach(targetTable::putBillingSettings);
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
    private final Map<String, FeeSchedule> feeSchedules = new ConcurrentHashMap<>();
    private volatile List<BankAccount> debtorAccounts = List.of();

    private void putBillingSettings(BillingSettingsChange change) {
      change
          .getFeePlansList()
          .forEach(plan -> feeSchedules.put(plan.getName(), new FeeSchedule(plan)));
      debtorAccounts = BankAccounts.applyChanges(debtorAccounts, change.getDebtorAccountsList());
    }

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
