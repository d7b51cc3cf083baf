package dev.lantern.payments.account;

import com.google.protobuf.CodedOutputStream;
import dev.lantern.payments.proto.StoredAccount;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * A view of the newest page of one listing. Its section of the account is either empty, or a header
 * that describes the last entry, followed by the {@link ListingPage}.
 */
final class ListingTail {
  private static final int TARGET_ENTRY_COUNT = 64;

  private static final int ENTRY_COUNT_OFFSET = 0;
  private static final int LAST_TIME_OFFSET = ENTRY_COUNT_OFFSET + Integer.BYTES;
  private static final int LAST_SEQUENCE_OFFSET = LAST_TIME_OFFSET + Long.BYTES;
  private static final int HEADER_BYTES = LAST_SEQUENCE_OFFSET + Long.BYTES;

  private final AccountBuffer buffer;
  private final int section;

  ListingTail(AccountBuffer buffer, int listingNumber) {
    this.buffer = buffer;
    this.section = AccountBuffer.FIRST_TAIL_SECTION + listingNumber;
  }

  boolean isEmpty() {
    return buffer.getStart(section) == buffer.getEnd(section);
  }

  /** Entries with equal times share a page, so that sorting each page sorts the listing. */
  boolean isFullBefore(long timeMs) {
    int start = buffer.getStart(section);
    return !isEmpty()
        && buffer.getInt(start + ENTRY_COUNT_OFFSET) >= TARGET_ENTRY_COUNT
        && timeMs > buffer.getLong(start + LAST_TIME_OFFSET);
  }

  void appendEntry(long timeMs, long sequence) {
    if (isEmpty()) {
      writeHeader(buffer.insertBytes(section, HEADER_BYTES), 0, 0, 0);
    }
    int start = buffer.getStart(section);
    long timeDifference = timeMs - buffer.getLong(start + LAST_TIME_OFFSET);
    long sequenceDifference = sequence - buffer.getLong(start + LAST_SEQUENCE_OFFSET);
    int offset =
        buffer.insertBytes(
            section,
            ListingPage.computeDifferenceSize(timeDifference)
                + ListingPage.computeDifferenceSize(sequenceDifference));
    offset = ListingPage.writeDifference(buffer.getArray(), offset, timeDifference);
    ListingPage.writeDifference(buffer.getArray(), offset, sequenceDifference);
    writeHeader(start, buffer.getInt(start + ENTRY_COUNT_OFFSET) + 1, timeMs, sequence);
  }

  /** Fills this empty tail with the entries of {@code page}. */
  void loadPage(byte[] page) {
    List<ListingPage.Entry> entries = ListingPage.decodeEntries(page);
    if (!entries.isEmpty()) {
      int start = buffer.insertBytes(section, HEADER_BYTES + page.length);
      writeHeader(start, entries.size(), entries.getLast().timeMs(), entries.getLast().sequence());
      System.arraycopy(page, 0, buffer.getArray(), start + HEADER_BYTES, page.length);
    }
  }

  byte[] copyPage() {
    int end = buffer.getEnd(section);
    return Arrays.copyOfRange(buffer.getArray(), end - getPageLength(), end);
  }

  void clearEntries() {
    int start = buffer.getStart(section);
    buffer.removeBytes(section, start, buffer.getEnd(section) - start);
  }

  /** Returns the number of bytes that {@link #writeField} writes. */
  int computeFieldSize() {
    return CodedOutputStream.computeUInt32Size(
            StoredAccount.LISTING_TAILS_FIELD_NUMBER, getPageLength())
        + getPageLength();
  }

  /** Writes the page as an element of {@code StoredAccount.listing_tails}. */
  void writeField(CodedOutputStream output) throws IOException {
    int length = getPageLength();
    output.writeByteArray(
        StoredAccount.LISTING_TAILS_FIELD_NUMBER,
        buffer.getArray(),
        buffer.getEnd(section) - length,
        length);
  }

  private int getPageLength() {
    return isEmpty() ? 0 : buffer.getEnd(section) - buffer.getStart(section) - HEADER_BYTES;
  }

  private void writeHeader(int start, int entryCount, long lastTimeMs, long lastSequence) {
    buffer.putInt(start + ENTRY_COUNT_OFFSET, entryCount);
    buffer.putLong(start + LAST_TIME_OFFSET, lastTimeMs);
    buffer.putLong(start + LAST_SEQUENCE_OFFSET, lastSequence);
  }
}
