package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.proto.SealedSegment;

/** A segment of one block with one record, for tests outside this package. */
public record TestSegment(SealedSegment segment, ByteString file) {
  public static TestSegment createSegment(long amount) {
    byte[][] records = new byte[SegmentFormat.BLOCK_SLOT_COUNT][];
    records[0] = Operation.newBuilder().setAmount(amount).build().toByteArray();
    return new TestSegment(
        SealedSegment.newBuilder()
            .setEndSequence(records.length)
            .setDigest(SegmentFormat.computeDigest(0, records, Records::appendRetainedBytes))
            .build(),
        ByteString.copyFrom(SegmentFormat.encodeFile(0, records)));
  }
}
