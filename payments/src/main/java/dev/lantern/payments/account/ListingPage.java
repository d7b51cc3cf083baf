package dev.lantern.payments.account;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of consecutive entries of one merchant's listing. An entry is two zigzag varints,
 * the differences of its time and sequence number from the previous entry's, and usually takes
 * three or four bytes.
 */
final class ListingPage {
  record Entry(long timeMs, long sequence) {}

  private ListingPage() {}

  static List<Entry> decodeEntries(byte[] page) {
    List<Entry> entries = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(page);
    try {
      for (long timeMs = 0, sequence = 0; !input.isAtEnd(); ) {
        timeMs += input.readSInt64();
        sequence += input.readSInt64();
        entries.add(new Entry(timeMs, sequence));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode a listing page", e);
    }
    return entries;
  }

  /** Returns the time of the first entry of {@code page}, which is not empty. */
  static long readFirstTimeMs(byte[] page) {
    try {
      return CodedInputStream.newInstance(page).readSInt64();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode a listing page's first time", e);
    }
  }

  static int computeDifferenceSize(long difference) {
    return CodedOutputStream.computeSInt64SizeNoTag(difference);
  }

  /** Writes {@code difference} at {@code offset}, and returns the offset that follows it. */
  static int writeDifference(byte[] target, int offset, long difference) {
    int position = offset;
    long remainder = CodedOutputStream.encodeZigZag64(difference);
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      target[position++] = (byte) (remainder | 0x80);
    }
    target[position] = (byte) remainder;
    return position + 1;
  }
}
