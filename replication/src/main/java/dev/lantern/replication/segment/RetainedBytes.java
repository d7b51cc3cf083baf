package dev.lantern.replication.segment;

import java.nio.ByteBuffer;

/** Selects the part of a record that a segment's digest covers. The rest can be erased. */
@FunctionalInterface
public interface RetainedBytes {
  /** Appends at most {@code record.length} bytes to {@code target}. Called on any thread. */
  void appendRetainedBytes(byte[] record, ByteBuffer target);
}
