package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.shard.History.DeltaContent;
import java.util.HashSet;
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

  private static final int TIMEOUT_TICKS = 1200;

  private final ShardContext context;
  private final Applier applier;
  private final Fetcher fetcher;

  /** A damaged delta is not copied again. */
  private final Set<String> sourcesWithDamage = new HashSet<>();

  private Delta delta = Delta.getDefaultInstance();
  private @Nullable FileDownload download;
  private @Nullable DeltaContent content;
  private boolean isInstalling;
  private boolean hasDeltaAhead;
  private boolean isAllowed;

  TailSkipper(ShardContext context, Applier applier, Fetcher fetcher) {
    this.context = context;
    this.applier = applier;
    this.fetcher = fetcher;
    fetcher.setDeltaListener(this::handleDelta);
  }

  /** Returns whether the last fetch named a delta, so that the remaining copy is cheap. */
  boolean hasDeltaAhead() {
    return hasDeltaAhead;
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
      download.handleTick();
    }
    installIfReady();
  }

  void handleRange(String senderNode, RangeResponse response) {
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
            || (download != null
                && (download.getSource().equals(source)
                    || download.getSilentTicks() < SILENCE_TICKS));
    if (offered.isPresent()
        && isAllowed
        && !isBusy
        && !sourcesWithDamage.contains(source)
        && applier.findHistory().isPresent()) {
      discardDelta();
      delta = offered.get();
      download =
          new FileDownload(
              context,
              source,
              DeltaFormat.listFiles(delta),
              TransferWindow.createUnpaced(context.loop().scheduler().getMonotonicNanos()),
              files -> finishDownload(source, files));
    }
    updateFetcher();
  }

  private void finishDownload(String source, Optional<Map<String, ByteString>> files) {
    download = null;
    if (files.isPresent() && files.get().values().stream().allMatch(DeltaFormat::isIntact)) {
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
      isInstalling = true;
      applier.replaceState(
          history.get().prepareSkip(received, appliedIndex), () -> finishSkip(appliedIndex));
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
    applier.permitMissingSegments();
    context.replicatedLog().advanceCommitIndex(applier.getAppliedIndex());
    updateFetcher();
  }

  /** Entries within the delta would only compete with it for the link and the loop. */
  private void updateFetcher() {
    boolean isArriving =
        content != null || (download != null && download.getSilentTicks() < SILENCE_TICKS);
    fetcher.setPaused(
        isInstalling
            || (isArriving
                && context.replicatedLog().getCommitIndex() >= delta.getStart().getIndex()));
  }
}
