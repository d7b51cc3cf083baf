package dev.lantern.replication.segment;

import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.storage.SegmentFiles;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Verifies the content of segment files, and erases from each one that is stored or sent. */
final class SegmentCodec {
  private final SegmentInventory inventory;
  private final SegmentFiles files;
  private final RetainedBytes retainedBytes;
  private SegmentEraser eraser = SegmentEraser.NONE;

  SegmentCodec(SegmentInventory inventory, SegmentFiles files, RetainedBytes retainedBytes) {
    this.inventory = inventory;
    this.files = files;
    this.retainedBytes = retainedBytes;
  }

  void setEraser(SegmentEraser eraser) {
    this.eraser = eraser;
  }

  /** Returns whether {@code file} is intact and has the segment's digest. Called on any thread. */
  boolean matchesSegment(byte[] file, SealedSegment segment) {
    return SegmentFormat.matchesSegment(file, segment, retainedBytes);
  }

  long readRevision(byte[] file) {
    return eraser.readRevision(file);
  }

  long getRevision(SealedSegment segment) {
    return eraser.getRevision(segment);
  }

  /** Brings an intact file up to the segment's revision. It can finish within this call. */
  void prepareFile(SealedSegment segment, byte[] file, Consumer<byte[]> onPrepared) {
    if (readRevision(file) >= getRevision(segment)) {
      onPrepared.accept(file);
      return;
    }
    UnaryOperator<byte[]> filter = eraser.createFilter(segment);
    files.computeInBackground(() -> filter.apply(file), inventory.bindToState(onPrepared));
  }

  /** Passes {@code file} to {@link #prepareFile} if it matches {@code segment}. */
  void verifyFile(
      SealedSegment segment, byte[] file, Consumer<byte[]> onPrepared, Runnable onMismatch) {
    files.computeInBackground(
        () -> matchesSegment(file, segment),
        inventory.bindToState(isIntact -> {
          if (isIntact) {
            prepareFile(segment, file, onPrepared);
          } else {
            onMismatch.run();
          }
        }));
  }

  /** Reads, verifies and prepares a local file. A damaged one is quarantined. */
  void readLocalFile(SealedSegment segment, Consumer<byte[]> onPrepared, Runnable onFailure) {
    String name = SegmentFormat.getFileName(segment);
    files.readFile(
        name,
        inventory.bindToState(file ->
            verifyFile(
                segment,
                file,
                onPrepared,
                () -> {
                  files.quarantineIfDamaged(name, content -> matchesSegment(content, segment));
                  onFailure.run();
                })));
  }
}
