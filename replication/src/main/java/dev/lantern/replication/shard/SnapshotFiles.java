package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SnapshotManifest;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A replica's checkpoints as immutable files, at both ends of a transfer. No method blocks.
 * Operations complete in order, and their callbacks run on the shard's loop unless the storage has
 * been closed.
 */
public interface SnapshotFiles {
  /** The files of one checkpoint, which stay readable until {@link #close}. */
  interface Export {
    SnapshotManifest getManifest();

    /** Reads a range that lies within its file. The result is empty if the read failed. */
    void readRange(RangeRequest range, Consumer<ByteString> onRead);

    /** Tells whether the disk is nearly full, and closing this export would free a part of it. */
    default void checkDiskPressure(Consumer<Boolean> onChecked) {
      onChecked.accept(false);
    }

    void close();
  }

  /** The outcome of {@link #prepareImport}. */
  sealed interface Preparation permits Import, ImportRefusal {}

  /** Why an import cannot start. */
  enum ImportRefusal implements Preparation {
    NO_SPACE,
    /** The disk has room only after {@link #discardState}. */
    STATE_OCCUPIES_SPACE,
    /** This release cannot use the manifest. */
    UNSUPPORTED_MANIFEST
  }

  /** Stores the files of a download. */
  interface DownloadTarget {
    /** Returns how much of the file was already on disk when the import was prepared. */
    long getResumeOffset(int fileIndex);

    /**
     * Extends a file, and verifies it once it is complete. The result is false if the file is
     * damaged or the disk is nearly full; the import must then be prepared again.
     */
    void appendBytes(int fileIndex, ByteString data, Consumer<Boolean> onWritten);
  }

  /** A snapshot being received, with reserved disk space. The next preparation supersedes it. */
  non-sealed interface Import extends Preparation, DownloadTarget {
    /** Checks that the complete files open as a checkpoint at the manifest's position. */
    void verifyCheckpoint(Consumer<Boolean> onVerified);

    /** Makes the verified files the state. Called within {@link StateMachine#replaceState}. */
    void install(Runnable onInstalled);
  }

  /**
   * Exports the last checkpoint, or nothing if the replica is damaged.
   *
   * @param suspectFile a file to verify first, or empty
   * @param firstSegmentSequence the segment files that start before it are left out
   */
  void exportSnapshot(
      String suspectFile, long firstSegmentSequence, Consumer<Optional<Export>> onExported);

  /** Returns the source of an import that was unfinished when the storage opened, or empty. */
  String getInterruptedSource();

  /** Keeps the local files and parts of files that {@code manifest} lists, and reserves space. */
  void prepareImport(String source, SnapshotManifest manifest, Consumer<Preparation> onPrepared);

  /** Deletes the files of an unfinished import, and releases its disk space. */
  void discardImport();

  /** Returns to the last checkpoint. Called within {@link StateMachine#replaceState}. */
  void discardChanges(Runnable onDiscarded);

  /** Empties the state but for its segments. Called within {@link StateMachine#replaceState}. */
  void discardState(Runnable onDiscarded);
}
