package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.ManifestResponse;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotMessage;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests the missing ranges of one exported snapshot or other list of files, and writes them in
 * order.
 *
 * <p>A range is requested again only once a later one has arrived. A silent source is probed with
 * one range at growing intervals, so a slow source gets almost no extra work.
 */
final class SnapshotDownload {

  private static final long REORDER_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int FIRST_PROBE_TICKS = 20;
  private static final int MAX_PROBE_TICKS = 80;

  /** Receives the end of the download. */
  interface Listener {
    void handleCompletion();

    /** {@code suspectFile} names the file that could not be stored, or is empty. */
    void handleFailure(String suspectFile);
  }

  private static final class Range {
    private long sentNanos;
    private @Nullable ByteString data;
  }

  private final ShardContext context;
  private final boolean isRebuild;
  private final Consumer<RangeRequest.Builder> sender;
  private final List<SnapshotFile> files;
  private final SnapshotFiles.DownloadTarget target;
  private final Listener listener;
  private final TransferWindow window;

  /** The ranges that are requested and not yet passed to the storage, in the order of the files. */
  private final Map<RangeRequest, Range> ranges = new LinkedHashMap<>();

  private long exportId;
  private int nextFileIndex = -1;
  private long nextOffset;
  private long inFlightBytes;
  private long unwrittenBytes;
  private long copiedBytes;

  /** When the request of the last response was sent. */
  private long newestAnsweredNanos;

  private int silentTicks;
  private int nextProbeTicks = FIRST_PROBE_TICKS;
  private boolean isClosed;

  SnapshotDownload(
      ShardContext context,
      String source,
      ManifestResponse export,
      SnapshotFiles.Import target,
      Listener listener) {
    this(
        context,
        export.getManifest().getFilesList(),
        new TransferWindow(context.loop().scheduler().getMonotonicNanos()),
        range ->
            context.sendSnapshotMessage(
                source, SnapshotMessage.newBuilder().setRangeRequest(range)),
        target,
        listener,
        /* isRebuild= */ true);
    exportId = export.getExportId();
  }

  /**
   * {@code sender} transmits a request, which names its file by index and by name. {@code
   * isRebuild} keeps the store out of the in-sync sets meanwhile.
   */
  SnapshotDownload(
      ShardContext context,
      List<SnapshotFile> files,
      TransferWindow window,
      Consumer<RangeRequest.Builder> sender,
      SnapshotFiles.DownloadTarget target,
      Listener listener,
      boolean isRebuild) {
    this.isRebuild = isRebuild;
    this.context = context;
    this.sender = sender;
    this.files = files;
    this.target = target;
    this.listener = listener;
    this.window = window;
    this.newestAnsweredNanos = getNowNanos();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      copiedBytes += target.getResumeOffset(fileIndex);
    }
    context.loop().snapshotActivity().addDownload(isRebuild);
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** Returns for how long requests have been outstanding without any response. */
  int getSilentTicks() {
    return silentTicks;
  }

  /** Fills the window, or reports the completion. */
  void requestRanges() {
    long maxUnwrittenBytes = context.loop().snapshotActivity().getBufferBytesPerDownload();
    while (hasUnrequestedRange()
        && inFlightBytes < window.getByteCount()
        && unwrittenBytes < maxUnwrittenBytes) {
      long byteCount =
          Math.min(files.get(nextFileIndex).getByteCount() - nextOffset, window.getRangeBytes());
      RangeRequest request =
          RangeRequest.newBuilder()
              .setExportId(exportId)
              .setFileIndex(nextFileIndex)
              .setFileName(files.get(nextFileIndex).getName())
              .setOffset(nextOffset)
              .setByteCount((int) byteCount)
              .setIsDeferrable(window.isPaced())
              .build();
      nextOffset += byteCount;
      inFlightBytes += byteCount;
      unwrittenBytes += byteCount;
      Range range = new Range();
      ranges.put(request, range);
      sendRequest(request, range);
    }
    if (unwrittenBytes == 0) {
      listener.handleCompletion();
    }
  }

  void handleResponse(RangeResponse response) {
    RangeRequest request = response.getRequest();
    Range range = ranges.get(request.toBuilder().clearSentNanos().build());
    if (range == null || range.data != null) {
      return;
    }
    if (response.getData().size() != request.getByteCount()) {
      listener.handleFailure("");
      return;
    }
    range.data = response.getData();
    inFlightBytes -= request.getByteCount();
    silentTicks = 0;
    nextProbeTicks = FIRST_PROBE_TICKS;
    newestAnsweredNanos = request.getSentNanos();
    window.recordResponse(
        request.getSentNanos(),
        getNowNanos(),
        response.getServiceNanos(),
        context.loop().snapshotActivity().getBufferBytesPerDownload());
    writeReceivedRanges();
    requestRanges();
  }

  void handleTick() {
    silentTicks = inFlightBytes == 0 ? 0 : silentTicks + 1;
    boolean isProbeDue = silentTicks >= nextProbeTicks;
    if (isProbeDue) {
      nextProbeTicks = silentTicks + Math.min(silentTicks, MAX_PROBE_TICKS);
    }
    for (Map.Entry<RangeRequest, Range> entry : ranges.entrySet()) {
      Range range = entry.getValue();
      boolean isLost =
          newestAnsweredNanos - range.sentNanos > 0
              && getNowNanos() - range.sentNanos > REORDER_TOLERANCE_NANOS;
      if (range.data == null && (isLost || isProbeDue)) {
        isProbeDue = false;
        sendRequest(entry.getKey(), range);
      }
    }
  }

  void close() {
    isClosed = true;
    context.loop().snapshotActivity().removeDownload(isRebuild);
  }

  private boolean hasUnrequestedRange() {
    while (nextFileIndex < 0 || nextOffset == files.get(nextFileIndex).getByteCount()) {
      if (nextFileIndex + 1 == files.size()) {
        return false;
      }
      nextOffset = target.getResumeOffset(++nextFileIndex);
    }
    return true;
  }

  private void sendRequest(RangeRequest request, Range range) {
    range.sentNanos = getNowNanos();
    sender.accept(request.toBuilder().setSentNanos(range.sentNanos));
  }

  private void writeReceivedRanges() {
    for (Iterator<Map.Entry<RangeRequest, Range>> iterator = ranges.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<RangeRequest, Range> entry = iterator.next();
      ByteString data = entry.getValue().data;
      if (data == null) {
        return;
      }
      RangeRequest request = entry.getKey();
      iterator.remove();
      target.appendBytes(
          request.getFileIndex(), data, isWritten -> handleWritten(request, isWritten));
    }
  }

  private void handleWritten(RangeRequest request, boolean isWritten) {
    if (isClosed) {
      return;
    }
    if (isWritten) {
      unwrittenBytes -= request.getByteCount();
      copiedBytes += request.getByteCount();
      context.loop().snapshotActivity().recordDownloadProgress(isRebuild);
      requestRanges();
    } else {
      listener.handleFailure(files.get(request.getFileIndex()).getName());
    }
  }

  private long getNowNanos() {
    return context.loop().scheduler().getMonotonicNanos();
  }
}
