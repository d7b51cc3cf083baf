package dev.lantern.payments.account;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.StoredAccount;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A write-back cache of one shard's merchant accounts. An account is written about once for each
 * checkpoint, however many payments changed it. A returned account is valid until the next call.
 *
 * <p>The cache is direct-mapped. Merchant numbers are consecutive, so they rarely share a slot.
 *
 * <p>Most accounts are outside the CPU cache. Updates are therefore queued, and their accounts are
 * fetched together, so that the cache misses overlap (journal/store-cache-misses.md). Every read
 * applies the queue first.
 */
public final class MerchantAccounts {
  static final int SLOT_COUNT = 1 << 17;

  static final int MAX_QUEUED_UPDATE_COUNT = 192;

  private record FundsUpdate(
      int merchant, int sourceId, long amount, UnaryOperator<FundsSource> merger)
      implements AccountUpdate {
    @Override
    public void applyTo(MerchantAccount account) {
      account.addFunds(sourceId, amount, merger);
    }
  }

  private final ShardStorage storage;
  private final FundsSourceTable sources = new FundsSourceTable();

  /** The arrays of {@link AccountBuffer}s, or null. */
  private final byte[][] slots = new byte[SLOT_COUNT][];

  private final BitSet dirtySlots = new BitSet(SLOT_COUNT);
  private final List<AccountUpdate> queuedUpdates = new ArrayList<>();
  private final int[] queuedSlots = new int[MAX_QUEUED_UPDATE_COUNT];
  private int nextFlushedSlot;

  /** Written only so that the compiler keeps the loads of {@link #prefetchAccounts}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  public MerchantAccounts(ShardStorage storage) {
    this.storage = storage;
  }

  /** Returns the number by which this cache's accounts know {@code source}. */
  public int getSourceId(FundsSource source) {
    return sources.getId(source);
  }

  /** Returns the account for reading, without caching it. */
  public MerchantAccount readAccount(int merchant) {
    applyUpdates();
    return isCached(merchant)
        ? getCachedAccount(getSlot(merchant))
        : loadAccount(merchant, new byte[1][], 0);
  }

  /** Receives the funds of one source of one merchant. */
  @FunctionalInterface
  public interface FundsVisitor {
    void visitFunds(int merchant, FundsSource source, long amount);
  }

  /** Visits the funds of the ascending {@code merchants} with one scan, and caches none of them. */
  public void scanFunds(List<Integer> merchants, FundsVisitor visitor) {
    applyUpdates();
    Set<Integer> uncachedMerchants = new HashSet<>();
    for (int merchant : merchants) {
      if (isCached(merchant)) {
        getCachedAccount(getSlot(merchant))
            .forEachSource((source, amount) -> visitor.visitFunds(merchant, source, amount));
      } else {
        uncachedMerchants.add(merchant);
      }
    }
    if (uncachedMerchants.isEmpty()) {
      return;
    }
    storage.scanEntries(
        TableKeys.ACCOUNT.createKey(merchants.getFirst()),
        TableKeys.ACCOUNT.createKey(merchants.getLast() + 1L),
        false,
        (key, value) -> {
          int merchant = (int) TableKeys.getNumber(key);
          if (uncachedMerchants.contains(merchant)) {
            for (StoredAccount.Funds funds :
                Records.parseValue(StoredAccount.getDefaultInstance(), value).getFundsList()) {
              visitor.visitFunds(merchant, FundsSource.fromStoredFunds(funds), funds.getAmount());
            }
          }
          return true;
        });
  }

  /** Returns the lowest number from {@code firstMerchant} with an account, or Integer.MAX_VALUE. */
  public int findNextMerchant(int firstMerchant) {
    applyUpdates();
    int[] nextMerchant = {
      dirtySlots.stream()
          .map(slot -> AccountBuffer.readMerchant(slots[slot]))
          .filter(merchant -> merchant >= firstMerchant)
          .min()
          .orElse(Integer.MAX_VALUE)
    };
    storage.scanEntries(
        TableKeys.ACCOUNT.createKey(firstMerchant),
        TableKeys.ACCOUNT.createKey(nextMerchant[0]),
        false,
        (key, _) -> {
          nextMerchant[0] = (int) TableKeys.getNumber(key);
          return false;
        });
    return nextMerchant[0];
  }

  /**
   * Credits the merchant, or debits it if {@code amount} is negative.
   *
   * @param sourceId from {@link #getSourceId}
   * @param merger returns the available source for a settled one, and any other unchanged. It is
   *     evaluated later: call {@link #applyUpdates} before its results change
   */
  public void addFunds(int merchant, int sourceId, long amount, UnaryOperator<FundsSource> merger) {
    queueUpdate(new FundsUpdate(merchant, sourceId, amount, merger));
  }

  /** Applies the queued updates, in their order. */
  public void applyUpdates() {
    prefetchAccounts();
    for (AccountUpdate update : queuedUpdates) {
      update.applyTo(getAccountForUpdate(update.merchant()));
    }
    queuedUpdates.clear();
  }

  void queueUpdate(AccountUpdate update) {
    queuedSlots[queuedUpdates.size()] = getSlot(update.merchant());
    queuedUpdates.add(update);
    if (queuedUpdates.size() == MAX_QUEUED_UPDATE_COUNT) {
      applyUpdates();
    }
  }

  /** Returns the account for a change, which a later flush writes. Ignores the queue. */
  MerchantAccount getAccountForUpdate(int merchant) {
    int slot = getSlot(merchant);
    if (!isCached(merchant)) {
      if (dirtySlots.get(slot)) {
        writeAccount(slot);
      }
      loadAccount(merchant, slots, slot);
    }
    dirtySlots.set(slot);
    return getCachedAccount(slot);
  }

  /**
   * Writes up to {@code maxCount} changed accounts, and returns whether none remains. Calls
   * continue in the order of the keys, in which the storage inserts them fastest.
   */
  public boolean flushAccounts(int maxCount) {
    applyUpdates();
    for (int count = 0; count < maxCount && !dirtySlots.isEmpty(); count++) {
      int slot = dirtySlots.nextSetBit(nextFlushedSlot);
      nextFlushedSlot = slot >= 0 ? slot : dirtySlots.nextSetBit(0);
      writeAccount(nextFlushedSlot++);
    }
    return dirtySlots.isEmpty();
  }

  /** Each loop is short and has no dependent iterations, so the CPU runs many of them at once. */
  private void prefetchAccounts() {
    int updateCount = queuedUpdates.size();
    int checksum = 0;
    for (int index = 0; index < updateCount; index++) {
      byte[] bytes = slots[queuedSlots[index]];
      checksum += bytes == null ? 0 : bytes.length;
    }
    for (int index = 0; index < updateCount; index++) {
      byte[] bytes = slots[queuedSlots[index]];
      checksum += bytes == null ? 0 : AccountBuffer.prefetchArray(bytes);
    }
    prefetchChecksum = checksum;
  }

  private static int getSlot(int merchant) {
    return merchant & (SLOT_COUNT - 1);
  }

  private boolean isCached(int merchant) {
    byte[] bytes = slots[getSlot(merchant)];
    return bytes != null && AccountBuffer.readMerchant(bytes) == merchant;
  }

  private MerchantAccount getCachedAccount(int slot) {
    return new MerchantAccount(new AccountBuffer(slots, slot), sources);
  }

  private MerchantAccount loadAccount(int merchant, byte[][] targetSlots, int slot) {
    targetSlots[slot] = AccountBuffer.createArray(merchant);
    MerchantAccount account = new MerchantAccount(new AccountBuffer(targetSlots, slot), sources);
    byte[] value = storage.findEntry(TableKeys.ACCOUNT.createKey(merchant));
    if (value != null) {
      account.loadAccount(Records.parseValue(StoredAccount.getDefaultInstance(), value));
    }
    return account;
  }

  private void writeAccount(int slot) {
    dirtySlots.clear(slot);
    storage.putEntry(
        TableKeys.ACCOUNT.createKey(AccountBuffer.readMerchant(slots[slot])),
        getCachedAccount(slot).encodeAccount());
  }
}
