package dev.lantern.payments.operation;

import dev.lantern.payments.proto.CustomerIndex;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.Listing;
import java.nio.ByteBuffer;

/** The keys of a shard's general table: a prefix byte, then big-endian numbers. */
public enum TableKeys {
  /** By merchant number. */
  ACCOUNT(1),
  /** By merchant number, listing and the time of the page's first entry. */
  LISTING_PAGE(2),
  /** Empty, by merchant number, listing, time and reference. */
  SUBSET_ENTRY(24),
  /** By the payment's sequence number. */
  PAYMENT_STATE(3),
  /** The creation time, by the sequence number of an approved authorization that can expire. */
  UNCAPTURED(4),
  /** For those of them with a shorter lifetime: the expiry less the standard lifetime. */
  EARLY_EXPIRY(25),
  /** By sequence number. */
  TOMBSTONE(5),
  /** By page number. */
  EVENT_PAGE(6),
  /** One entry, under 0. */
  WEBHOOK_POSITION(7),
  /** By due time and id. */
  PENDING_DELIVERY(8),
  /** In the system shard, by merchant number. */
  WEBHOOKS(9),
  /** In the system shard: a merchant number, by change number. */
  WEBHOOK_CHANGE(10),
  /** In the system shard, by merchant number and key hash. */
  WEBHOOK_EDIT(31),
  /** Empty, by the hash of an idempotency key whose request was rejected. */
  REJECTED_KEY(20),
  /** A mark's number, by the hash of an unused idempotency key whose request was invalid. */
  INVALID_KEY(21),
  /** That hash, by the mark's slot in the ring buffer. */
  INVALID_KEY_SLOT(22),
  /** The number of the next mark, under 0. */
  INVALID_KEY_COUNT(23),
  /** The state of erasure under 0, and that of expiry under 1. */
  ERASURE_STATE(32),
  /** By sequence number. */
  ERASURE_MARK(33),
  /** Empty, by the sequence number of a payment whose mark holds its card. */
  CARD_HOLD(34),
  /** By a sequence number divided by 16,384. */
  ERASURE_BUCKET(35),
  /**
   * The key of the latest change's copy, by an owner's reference and a change's sequence number.
   */
  OWNED_CHANGE(36),
  /** Empty, by a customer's reference and the sequence number of a stored card. */
  CUSTOMER_CARD(37),
  /** Empty, by a customer's reference and the sequence number of an object that names it. */
  CUSTOMER_USE(38),
  /** An end sequence and a time, by the reference of an owner whose changes are being erased. */
  ERASURE_TASK(39),
  /** The latest change, by the reference of a customer or a SetupIntent. */
  CUSTOMER_OBJECT(40),
  /** By the customer's reference. */
  CUSTOMER_CARDS(41),
  /** The latest change, by the references of a customer and a card. */
  SAVED_CARD(42),
  /** The customer's reference, by that of a card of this shard. */
  CARD_OWNER(43),
  /** Empty, by merchant number, index, time and reference. */
  CUSTOMER_INDEX(44),
  /** Format 5. Empty, by the reference of a redacted card of this shard or of its customers. */
  REDACTED_CARD(51),
  /** Format 5. Empty, by the sequence numbers of a payment and of a capture with metadata. */
  PAYMENT_CAPTURE(52),
  /** Format 5. Empty, by the sequence number of a revision whose predecessors await redaction. */
  REVISION_TASK(53),
  /** By the reference of a customer: when its redaction reached this shard. Empty in format 4. */
  REDACTED_CUSTOMER(45);

  private final byte prefix;

  TableKeys(int prefix) {
    this.prefix = (byte) prefix;
  }

  public byte[] createKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
  }

  public byte[] createKey(long number, long secondNumber) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(prefix)
        .putLong(number)
        .putLong(secondNumber)
        .array();
  }

  /** Inverts {@link #createKey(long)}. */
  public static long getNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  /** Returns a key that ends with the two numbers of {@code cursor}. */
  public static byte[] createSubsetKey(int merchant, Listing listing, ListCursor cursor) {
    return ByteBuffer.allocate(2 + Integer.BYTES + 2 * Long.BYTES)
        .put(SUBSET_ENTRY.prefix)
        .putInt(merchant)
        .put((byte) listing.getNumber())
        .putLong(cursor.getTimeMs())
        .putLong(cursor.getReference())
        .array();
  }

  /** Returns a key that ends with the two numbers of {@code cursor}. */
  public static byte[] createIndexKey(int merchant, CustomerIndex index, ListCursor cursor) {
    return ByteBuffer.allocate(2 + Integer.BYTES + 3 * Long.BYTES)
        .put(CUSTOMER_INDEX.prefix)
        .putInt(merchant)
        .put((byte) (index.getHasSetupIntents() ? 1 : 0))
        .putLong(index.getFilter())
        .putLong(cursor.getTimeMs())
        .putLong(cursor.getReference())
        .array();
  }

  public static byte[] createListingKey(int merchant, Listing listing, long timeMs) {
    return ByteBuffer.allocate(2 + Integer.BYTES + Long.BYTES)
        .put(LISTING_PAGE.prefix)
        .putInt(merchant)
        .put((byte) listing.getNumber())
        .putLong(timeMs)
        .array();
  }
}
