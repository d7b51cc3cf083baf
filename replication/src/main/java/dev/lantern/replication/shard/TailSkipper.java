package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.shard.History.DeltaContent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a stale store over a part of its tail with a log replica's delta, in place of copying and
 * applying those entries. A delta holds only committed state, so this is safe in any term, as the
 * installation of a snapshot is. After any failure the {@link Fetcher} simply copies the entries.
 */
final class TailSkipper {
  private static final Logger LOG = LoggerFactory.getLogger(TailSkipper.class);

  /** After this the fetcher continues, and may find another source. The download goes on too. */
  private static final int SILENCE_TICKS = 16;

  /** The same for a source that answers probes from memory, while its disk delivers nothing. */
  private static final int DISK_STALL_TICKS = 200;

  /** A source that needs longer for a delta has no capacity for other files meanwhile. */
  private static final int PROMPT_DOWNLOAD_TICKS = 30;

  private static final int PROBE_TICKS = 5;
  private static final int TIMEOUT_TICKS = 1200;

  private final ShardContext context;
  private final Applier applier;
  private final Fetcher fetcher;

  /** A damaged delta is not copied again. */
  private final Set<String> sourcesWithDamage = new HashSet<>();

  private Delta delta = Delta.getDefaultInstance();
  private @Nullable FileDownload download;
  private @Nullable DeltaContent content;
  private int unansweredTicks;
  private int downloadTicks;
  private int lastDownloadTicks = Integer.MAX_VALUE;
  private boolean isInstalling;
  private boolean hasDeltaAhead;
  private boolean isAllowed;
  private boolean hasFailed;

  TailSkipper(ShardContext context, Applier applier, Fetcher fetcher) {
    this.context = context;
    this.applier = applier;
    this.fetcher = fetcher;
    fetcher.setDeltaListener(this::handleDelta, this::maySkip);
  }

  /** Returns whether the last fetch named a delta, so that the remaining copy is cheap. */
  boolean hasDeltaAhead() {
    return hasDeltaAhead;
  }

  /** Returns whether the last delta arrived promptly, and no other is being copied. */
  boolean hasSkippedPromptly() {
    return lastDownloadTicks <= PROMPT_DOWNLOAD_TICKS && download == null;
  }

  /** Skipping is not allowed for a leader, or while survivors with different logs are adopted. */
  void setAllowed(boolean isAllowed) {
    this.isAllowed = isAllowed;
    if (!isAllowed) {
      discardDelta();
    }
  }

  void handleTick() {
    if (delta.getEnd().getIndex() <= applier.getAppliedIndex()
        || (download != null && download.getSilentTicks() >= TIMEOUT_TICKS)) {
      discardDelta();
    }
    if (download != null) {
      downloadTicks++;
      download.handleTick();
      if (++unansweredTicks % PROBE_TICKS == 0) {
        SegmentList.Builder probe =
            SegmentList.newBuilder().addFiles(delta.getTableFiles(0).getFile());
        context.sendHistoryMessage(
            download.getSource(), HistoryMessage.newBuilder().setSegmentRequest(probe));
      }
    }
    installIfReady();
  }

  void recordResponse(String senderNode) {
    if (download != null && download.getSource().equals(senderNode)) {
      unansweredTicks = 0;
    }
  }

  void handleRange(String senderNode, RangeResponse response) {
    recordResponse(senderNode);
    if (download != null) {
      download.handleResponse(senderNode, response);
    }
  }

  void discardDelta() {
    if (download != null) {
      download.close();
      download = null;
    }
    content = null;
    updateFetcher();
  }

  /** The log has just accepted a range from {@code source}, so the two share their history. */
  private void handleDelta(String source, Optional<Delta> offered) {
    hasDeltaAhead = offered.isPresent();
    boolean isBusy =
        isInstalling
            || content != null
            || isSourceWorking()
            || (download != null && download.getSource().equals(source));
    if (offered.isPresent()
        && isAllowed
        && !isBusy
        && !sourcesWithDamage.contains(source)
        && applier.findHistory().isPresent()) {
      discardDelta();
      delta = offered.get();
      unansweredTicks = 0;
      download =
          new FileDownload(
              context,
              source,
              listRequiredFiles(applier.findHistory().orElseThrow()),
              TransferWindow.createUnpaced(context.loop().scheduler().getMonotonicNanos()),
              files -> finishDownload(source, files));
    }
    updateFetcher();
  }

  /** These include the segments whose only copy might otherwise be the source's (R2). */
  private List<SnapshotFile> listRequiredFiles(History history) {
    List<SnapshotFile> files = new ArrayList<>(DeltaFormat.listFiles(delta));
    delta.getSegmentsList().stream()
        .filter(segment -> history.findFileSize(segment.getName()).isEmpty())
        .forEach(files::add);
    long lastIndex =
        Math.max(delta.getStart().getIndex(), context.replicatedLog().getCommitIndex());
    selectPartlyAppliedFiles(applier.getAppliedIndex(), lastIndex).stream()
        .filter(file -> !files.contains(file))
        .forEach(files::add);
    return files;
  }

  /** Such an index file has newer values than the state, and so cannot be imported later. */
  private List<SnapshotFile> selectPartlyAppliedFiles(long minAppliedIndex, long maxAppliedIndex) {
    return delta.getIndexFilesList().stream()
        .filter(
            file -> file.getStartIndex() < maxAppliedIndex && minAppliedIndex < file.getEndIndex())
        .map(IndexFiles::describeFile)
        .toList();
  }

  private void finishDownload(String source, Optional<Map<String, ByteString>> files) {
    download = null;
    hasFailed =
        files.isEmpty()
            || !files.get().entrySet().stream()
                .allMatch(file -> DeltaFormat.isIntact(file.getKey(), file.getValue()));
    if (!hasFailed) {
      content = new DeltaContent(delta, files.get());
    } else if (files.isPresent()) {
      LOG.warn("A delta is damaged: shard={} source={}", context.shard(), source);
      sourcesWithDamage.add(source);
    }
    installIfReady();
  }

  private void installIfReady() {
    DeltaContent received = content;
    long appliedIndex = applier.getAppliedIndex();
    Optional<History> history = applier.findHistory().filter(History::isReadyToSkip);
    if (received != null
        && history.isPresent()
        && !applier.needsSnapshot()
        && delta.getStart().getIndex() <= appliedIndex
        && appliedIndex < delta.getEnd().getIndex()) {
      content = null;
      // Otherwise the journal's copy has moved on, and the next fetch starts another download.
      isInstalling =
          selectPartlyAppliedFiles(appliedIndex, appliedIndex).stream()
              .allMatch(file -> received.files().containsKey(file.getName()));
      if (isInstalling) {
        applier.replaceState(
            history.get().prepareSkip(received, appliedIndex), () -> finishSkip(appliedIndex));
      }
    }
    updateFetcher();
  }

  private void finishSkip(long fromIndex) {
    LOG.info(
        "Skipped a part of the tail: shard={} fromIndex={} toIndex={} deltaBytes={}",
        context.shard(),
        fromIndex,
        delta.getEnd().getIndex(),
        DeltaFormat.countBytes(delta));
    isInstalling = false;
    lastDownloadTicks = downloadTicks;
    downloadTicks = 0;
    context.replicatedLog().advanceCommitIndex(applier.getAppliedIndex());
    updateFetcher();
  }

  /** After a failure or a stall the fetcher must be able to copy at its full pace. */
  private boolean maySkip() {
    return isAllowed
        && !hasFailed
        && sourcesWithDamage.isEmpty()
        && (download == null || isSourceWorking());
  }

  private boolean isSourceWorking() {
    return download != null
        && unansweredTicks < SILENCE_TICKS
        && download.getSilentTicks() < DISK_STALL_TICKS;
  }

  /** Entries within the delta would only compete with it for the link and the loop. */
  private void updateFetcher() {
    boolean isArriving = content != null || isSourceWorking();
    fetcher.setPaused(
        isInstalling
            || (isArriving
                && context.replicatedLog().getCommitIndex() >= delta.getStart().getIndex()));
  }
}
