package dev.lantern.sandbox.acquirer;

import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import java.nio.ByteBuffer;

/**
 * A view of one 64-byte record in a {@link RowFile}. A record is both the log entry of a request
 * and the current state of the transaction that it created. It holds no card number.
 */
final class Row {
  static final int BYTES = 64;

  private static final int TYPE = 0;
  private static final int DECLINE = 1;
  private static final int FLAGS = 2;
  private static final int CURRENCY = 4;
  private static final int CARD_SUFFIX = 6;
  private static final int REFERENCE = 8;
  private static final int AMOUNT = 16;
  private static final int RECEIVED_AT_MS = 24;
  private static final int RESPONSE_DELAY_MS = 32;
  private static final int VISIBILITY_DELAY_MS = 36;
  private static final int ORIGINAL_INDEX = 40;
  private static final int TRACE_HASH = 44;
  private static final int NEXT_IN_BUCKET = 48;
  private static final int LATENCY_MS = 52;
  private static final int CAPTURED_AMOUNT_OR_BATCH_ID = 56;

  private static final Type[] TYPES = Type.values();
  private static final Decline[] DECLINES = Decline.values();
  private static final int LETTER_BITS = 5;
  private static final int TYPE_BITS = 4;
  private static final int TYPE_MASK = (1 << TYPE_BITS) - 1;

  /** The order is part of the file format. */
  enum Flag {
    APPROVED,
    AUTHORIZATION_ONLY,
    /** A copy of an earlier request, which had no effect. */
    DEDUPLICATED,
    CAPTURED,
    REVERSED,
    SETTLED,
    /** Part of a batch that the processor has closed. */
    CLOSED,
    MATCHED,
    RATE_LIMITED,
    /** A reversal that makes the acquirer decline its original. */
    BLOCKING,
    /** A request that a fault rejected. */
    REJECTED,
    /** A request that a server error kept from being processed. */
    SERVER_ERROR,
    /** Approved for only {@link #getApprovedAmount}, or a reversal of a capture's remainder. */
    PARTIAL,
    /** A charge that is disputed when it settles, with this result. */
    LOSES_DISPUTE,
    WINS_DISPUTE
  }

  private final ByteBuffer segment;
  private final int offset;
  private final int index;

  Row(ByteBuffer segment, int offset, int index) {
    this.segment = segment;
    this.offset = offset;
    this.index = index;
  }

  /** Returns the position in the file. Index 0 is the header, so 0 can stand for no row. */
  int getIndex() {
    return index;
  }

  void initialize(Type type, long reference, long receivedAtMs) {
    segment.put(offset + TYPE, (byte) type.ordinal());
    segment.putLong(offset + REFERENCE, reference);
    segment.putLong(offset + RECEIVED_AT_MS, receivedAtMs);
  }

  Type getType() {
    return TYPES[segment.get(offset + TYPE) & TYPE_MASK];
  }

  CardUse getCardUse() {
    return CardUse.ofBits(Byte.toUnsignedInt(segment.get(offset + TYPE)) >> TYPE_BITS);
  }

  /** Stores {@code use} above the type, in its byte. */
  void setCardUse(CardUse use) {
    segment.put(offset + TYPE, (byte) (segment.get(offset + TYPE) | (use.toBits() << TYPE_BITS)));
  }

  long getReference() {
    return segment.getLong(offset + REFERENCE);
  }

  long getReceivedAtMs() {
    return segment.getLong(offset + RECEIVED_AT_MS);
  }

  boolean hasFlag(Flag flag) {
    return (segment.getShort(offset + FLAGS) & (1 << flag.ordinal())) != 0;
  }

  void setFlag(Flag flag) {
    int flags = segment.getShort(offset + FLAGS) | (1 << flag.ordinal());
    segment.putShort(offset + FLAGS, (short) flags);
  }

  boolean isUnprocessed() {
    return hasFlag(Flag.REJECTED) || hasFlag(Flag.SERVER_ERROR);
  }

  /** Records whether {@code effect} prevented the processing of the request. */
  void setFault(CallFaults.Effect effect) {
    if (effect.preventsProcessing()) {
      setFlag(effect == CallFaults.Effect.REJECTION ? Flag.REJECTED : Flag.SERVER_ERROR);
    }
  }

  /** Returns true for an approved authorization or refund that has not been reversed. */
  boolean isLiveTransaction() {
    return hasFlag(Flag.APPROVED) && !hasFlag(Flag.REVERSED) && getType() != Type.CAPTURE;
  }

  Decline getDecline() {
    return DECLINES[segment.get(offset + DECLINE)];
  }

  void setDecline(Decline decline) {
    segment.put(offset + DECLINE, (byte) decline.ordinal());
  }

  long getAmount() {
    return segment.getLong(offset + AMOUNT);
  }

  /** Returns the empty string for a row without an amount. */
  String getCurrency() {
    int letters = segment.getShort(offset + CURRENCY);
    char[] code = new char[letters == 0 ? 0 : 3];
    for (int position = 0; position < code.length; position++) {
      code[position] = (char) (0x60 | ((letters >> (LETTER_BITS * position)) & 0x1f));
    }
    return new String(code);
  }

  /** Stores {@code amount}, and {@code currency}, which consists of three letters. */
  void setMoney(long amount, String currency) {
    int letters = 0;
    for (int position = 0; position < 3; position++) {
      letters |= (currency.charAt(position) & 0x1f) << (LETTER_BITS * position);
    }
    segment.putShort(offset + CURRENCY, (short) letters);
    segment.putLong(offset + AMOUNT, amount);
  }

  /** Returns the last four digits of the card. */
  int getCardSuffix() {
    return segment.getShort(offset + CARD_SUFFIX);
  }

  int getTraceHash() {
    return segment.getInt(offset + TRACE_HASH);
  }

  void setIdentifiers(int cardSuffix, int traceHash) {
    segment.putShort(offset + CARD_SUFFIX, (short) cardSuffix);
    segment.putInt(offset + TRACE_HASH, traceHash);
  }

  long getDecidedAtMs() {
    return getReceivedAtMs() + segment.getInt(offset + LATENCY_MS);
  }

  long getVisibleAtMs() {
    return getReceivedAtMs() + segment.getInt(offset + VISIBILITY_DELAY_MS);
  }

  void setDelays(int latencyMs, int lagMs) {
    segment.putInt(offset + LATENCY_MS, latencyMs);
    segment.putInt(offset + VISIBILITY_DELAY_MS, latencyMs + lagMs);
  }

  /** Returns 0 if no response was sent. */
  long getRespondedAtMs() {
    int storedDelayMs = segment.getInt(offset + RESPONSE_DELAY_MS);
    return storedDelayMs == 0 ? 0 : getReceivedAtMs() + storedDelayMs - 1;
  }

  /** Needs no lock. The delay is stored plus one, so that 0 stands for no response. */
  void setRespondedAtMs(long respondedAtMs) {
    segment.putInt(offset + RESPONSE_DELAY_MS, (int) (respondedAtMs - getReceivedAtMs()) + 1);
  }

  /** Returns the row that this capture, refund, reversal or settlement is about, or 0. */
  int getOriginalIndex() {
    return segment.getInt(offset + ORIGINAL_INDEX);
  }

  void setOriginalIndex(int originalIndex) {
    segment.putInt(offset + ORIGINAL_INDEX, originalIndex);
  }

  int getNextInBucket() {
    return segment.getInt(offset + NEXT_IN_BUCKET);
  }

  void setNextInBucket(int nextIndex) {
    segment.putInt(offset + NEXT_IN_BUCKET, nextIndex);
  }

  /** Returns what this authorization or refund settles for. */
  long getSettlementAmount() {
    return hasFlag(Flag.CAPTURED)
        ? segment.getLong(offset + CAPTURED_AMOUNT_OR_BATCH_ID)
        : getApprovedAmount();
  }

  long getApprovedAmount() {
    return hasFlag(Flag.PARTIAL) ? getAmount() / 2 : getAmount();
  }

  void setCapturedAmount(long amount) {
    segment.putLong(offset + CAPTURED_AMOUNT_OR_BATCH_ID, amount);
    setFlag(Flag.CAPTURED);
  }

  long getBatchId() {
    return segment.getLong(offset + CAPTURED_AMOUNT_OR_BATCH_ID);
  }

  void setBatchId(long batchId) {
    segment.putLong(offset + CAPTURED_AMOUNT_OR_BATCH_ID, batchId);
  }
}
