package dev.lantern.payments.operation;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.proto.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decodes values from a shard's storage. */
public final class Records {
  private static final byte[] NO_FIELDS = {};

  private Records() {}

  public static <M extends Message> M parseValue(M prototype, byte[] value) {
    return MessageTypes.parseMessage(prototype, UnsafeByteOperations.unsafeWrap(value));
  }

  public static Operation parseOperation(byte[] record) {
    return parseValue(Operation.getDefaultInstance(), record);
  }

  /** Returns the acquirer of an operation's record, at a fraction of the cost of parsing it. */
  public static ByteString readAcquirer(byte[] record) {
    CodedInputStream input = CodedInputStream.newInstance(record);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Operation.ACQUIRER_FIELD_NUMBER) {
          return input.readBytes();
        }
        input.skipField(tag);
      }
      return ByteString.EMPTY;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode an operation's record", e);
    }
  }

  /**
   * Returns {@code record} with the card and details of {@code source}, and the same other bytes.
   */
  public static byte[] replaceErasableFields(byte[] record, Operation source) {
    byte[] fields =
        Operation.newBuilder()
            .setEncryptedCard(source.getEncryptedCard())
            .setDetails(source.getDetails())
            .build()
            .toByteArray();
    ByteBuffer target = ByteBuffer.allocate(record.length + fields.length);
    appendRecord(record, fields, target);
    return Arrays.copyOf(target.array(), target.position());
  }

  /** Appends an operation's record without the fields that can be erased: its card and details. */
  public static void appendRetainedBytes(byte[] record, ByteBuffer target) {
    appendRecord(record, NO_FIELDS, target);
  }

  /** Appends {@code record} with {@code erasableFields} in place of its card and details. */
  private static void appendRecord(byte[] record, byte[] erasableFields, ByteBuffer target) {
    CodedInputStream input = CodedInputStream.newInstance(record);
    int startOffset = 0;
    int endOffset = 0;
    try {
      // Fields are written in the order of their numbers, and the two erasable ones are adjacent.
      for (int tag = input.readTag();
          tag != 0 && WireFormat.getTagFieldNumber(tag) <= Operation.DETAILS_FIELD_NUMBER;
          tag = input.readTag()) {
        input.skipField(tag);
        endOffset = input.getTotalBytesRead();
        if (WireFormat.getTagFieldNumber(tag) < Operation.ENCRYPTED_CARD_FIELD_NUMBER) {
          startOffset = endOffset;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode an operation's record", e);
    }
    target
        .put(record, 0, startOffset)
        .put(erasableFields)
        .put(record, endOffset, record.length - endOffset);
  }
}
