package dev.lantern.payments.ledger;

import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The general table keys of the ledger: prefix 54, a table byte, a name and two numbers. */
public enum LedgerKeys {
  /** A BookSnapshot, by the start of an hour. */
  BOOK_SNAPSHOT(1),
  /** When funds became available, by acquirer, batch id and, for released funds, reference. */
  SETTLEMENT_TIME(2),
  /** The batch that holds a resubmitted or withheld approval's funds, by its reference. */
  RESUBMISSION(3),
  /** A PayoutCut, by run id. */
  PAYOUT_CUT(4),
  /** A StoredPayout, by currency, merchant number and run id. */
  PAYOUT(5),
  /** A PayoutGroup, by run id and first sequence number. */
  PAYOUT_GROUP(6),
  /** An adjustment's reference, by the operator's key and merchant number. */
  ADJUSTMENT(7),
  /** The id of the last recovery whose lost payouts were entered again, under 0. */
  REVIEWED_RECOVERY(8),
  /** The creation time of an approval whose funds are withheld, by that time and its reference. */
  WITHHELD_APPROVAL(9);

  private static final byte PREFIX = 54;

  private final byte table;

  LedgerKeys(int table) {
    this.table = (byte) table;
  }

  public byte[] createKey(long number) {
    return createKey("", number, 0);
  }

  /** {@code name} contains no NUL. */
  public byte[] createKey(String name, long number, long secondNumber) {
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(3 + nameBytes.length + 2 * Long.BYTES)
        .put(PREFIX)
        .put(table)
        .put(nameBytes)
        .put((byte) 0)
        .putLong(number)
        .putLong(secondNumber)
        .array();
  }

  /** Returns the names that have entries in this table, with one seek for each name. */
  public List<String> listNames(ShardStorage storage) {
    List<String> names = new ArrayList<>();
    byte[] endKey = {PREFIX, (byte) (table + 1)};
    int previousCount;
    do {
      previousCount = names.size();
      storage.scanEntries(
          createKey(names.isEmpty() ? "" : names.getLast() + '\1', 0, 0),
          endKey,
          false,
          (key, _) -> {
            names.add(new String(key, 2, key.length - 3 - 2 * Long.BYTES, StandardCharsets.UTF_8));
            return false;
          });
    } while (names.size() > previousCount);
    return names;
  }

  public static long getSecondNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  /** Returns the number that is stored under {@code key}, or 0. */
  public static long readNumber(ShardStorage storage, byte[] key) {
    byte[] value = storage.findEntry(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public static void writeNumber(ShardStorage storage, byte[] key, long number) {
    storage.putEntry(key, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }
}
