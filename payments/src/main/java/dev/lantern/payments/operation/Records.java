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

/** Decodes values from a shard's storage. */
public final class Records {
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

  /** Appends an operation's record without the fields that can be erased: its card and details. */
  public static void appendRetainedBytes(byte[] record, ByteBuffer target) {
    CodedInputStream input = CodedInputStream.newInstance(record);
    int retainedOffset = 0;
    try {
      while (!input.isAtEnd()) {
        int fieldOffset = input.getTotalBytesRead();
        int tag = input.readTag();
        int fieldNumber = WireFormat.getTagFieldNumber(tag);
        // Fields are written in the order of their numbers.
        if (fieldNumber > Operation.DETAILS_FIELD_NUMBER) {
          break;
        }
        input.skipField(tag);
        if (fieldNumber == Operation.ENCRYPTED_CARD_FIELD_NUMBER
            || fieldNumber == Operation.DETAILS_FIELD_NUMBER) {
          target.put(record, retainedOffset, fieldOffset - retainedOffset);
          retainedOffset = input.getTotalBytesRead();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot decode an operation's record", e);
    }
    target.put(record, retainedOffset, record.length - retainedOffset);
  }
}
