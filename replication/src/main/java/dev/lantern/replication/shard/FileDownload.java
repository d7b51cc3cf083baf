package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Copies segments or the files of a delta from another replica, by name and into memory. */
final class FileDownload implements SnapshotFiles.DownloadTarget, SnapshotDownload.Listener {
  private final ShardContext context;
  private final String source;
  private final List<SnapshotFile> files;
  private final Consumer<Optional<Map<String, ByteString>>> onEnded;
  private final Map<String, ByteString> contentsByName = new LinkedHashMap<>();
  private final SnapshotDownload download;
  private boolean isClosed;

  /**
   * Starts the download. {@code files} is not empty, and {@code onEnded} receives nothing if the
   * source lacks one of them.
   */
  FileDownload(
      ShardContext context,
      String source,
      List<SnapshotFile> files,
      TransferWindow window,
      Consumer<Optional<Map<String, ByteString>>> onEnded) {
    this(context, source, files, window, /* isRebuild= */ true, onEnded);
  }

  /** {@code isRebuild} is false for files of which this replica has a copy in cold storage. */
  FileDownload(
      ShardContext context,
      String source,
      List<SnapshotFile> files,
      TransferWindow window,
      boolean isRebuild,
      Consumer<Optional<Map<String, ByteString>>> onEnded) {
    this.context = context;
    this.source = source;
    this.files = files;
    this.onEnded = onEnded;
    this.download =
        new SnapshotDownload(context, files, window, this::sendRequest, this, this, isRebuild);
    download.requestRanges();
  }

  /**
   * Answers a peer's download.
   *
   * @param fileSize that of the requested file, if this replica has it
   * @param reader reads a valid range, or yields nothing if that fails
   */
  static void serveRange(
      ShardContext context,
      String requesterNode,
      RangeRequest range,
      OptionalLong fileSize,
      BiConsumer<RangeRequest, Consumer<ByteString>> reader) {
    long startNanos = context.loop().scheduler().getMonotonicNanos();
    Consumer<ByteString> sendResponse =
        data ->
            context.sendHistoryMessage(
                requesterNode,
                HistoryMessage.newBuilder()
                    .setRangeResponse(
                        RangeResponse.newBuilder()
                            .setRequest(range)
                            .setData(data)
                            .setServiceNanos(
                                context.loop().scheduler().getMonotonicNanos() - startNanos)));
    if (fileSize.isPresent() && SnapshotServer.isWithinFile(range, fileSize.getAsLong())) {
      reader.accept(range, sendResponse);
    } else {
      sendResponse.accept(ByteString.EMPTY);
    }
  }

  String getSource() {
    return source;
  }

  int getSilentTicks() {
    return download.getSilentTicks();
  }

  void handleTick() {
    download.handleTick();
  }

  void handleResponse(String senderNode, RangeResponse response) {
    if (!isClosed && senderNode.equals(source)) {
      download.handleResponse(response);
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      download.close();
    }
  }

  @Override
  public long getResumeOffset(int fileIndex) {
    return 0;
  }

  @Override
  public void appendBytes(int fileIndex, ByteString data, Consumer<Boolean> onWritten) {
    contentsByName.merge(files.get(fileIndex).getName(), data, ByteString::concat);
    context.loop().scheduler().execute(() -> onWritten.accept(true));
  }

  @Override
  public void handleCompletion() {
    close();
    onEnded.accept(Optional.of(contentsByName));
  }

  @Override
  public void handleFailure(String suspectFile) {
    close();
    onEnded.accept(Optional.empty());
  }

  private void sendRequest(RangeRequest.Builder range) {
    context.sendHistoryMessage(source, HistoryMessage.newBuilder().setRangeRequest(range));
  }
}
