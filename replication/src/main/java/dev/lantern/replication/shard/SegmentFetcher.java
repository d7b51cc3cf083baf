package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the segments that one loaded state lacks, a few at a time. It asks every store and log
 * replica, and copies from the first that has any, which is usually the nearest.
 */
final class SegmentFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFetcher.class);
  private static final int BATCH_SIZE = 4;
  private static final int REQUEST_TICKS = 10;

  /** How long a takeover may hold back the segments that nothing waits for. */
  private static final int MAX_DEFERRAL_TICKS = 600;

  private static final int FIRST_TIMEOUT_TICKS = 40;
  private static final int MAX_TIMEOUT_TICKS = 1200;

  private final ShardContext context;
  private final Applier applier;
  private final History history;

  /** These are not asked, until a request has found no other source. */
  private final Set<String> failedSources = new HashSet<>();

  private Map<String, SealedSegment> requestedSegments = Map.of();
  private @Nullable FileDownload download;
  private TransferWindow window;
  private String lastSource = "";

  /** Whether a store was asked to load the requested segments from its cold storage. */
  private boolean hasRequestedLoad;

  private boolean hadMissingSegments;
  private long requestId;
  private int ticksUntilRequest;
  private int timeoutTicks = FIRST_TIMEOUT_TICKS;
  private int unwrittenCount;
  private int deferralTicks = MAX_DEFERRAL_TICKS;

  SegmentFetcher(ShardContext context, Applier applier, History history) {
    this.context = context;
    this.applier = applier;
    this.history = history;
    this.window = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
    this.requestId = context.loop().scheduler().getMonotonicNanos();
  }

  boolean isFor(History other) {
    return history.equals(other);
  }

  /** {@code isSiteInSync} tells that no shard of this site still needs the log replicas' disks. */
  void handleTick(boolean isSiteInSync) {
    if (isSiteInSync) {
      deferralTicks = 0;
    } else if (history.hasMissingSegments()) {
      deferralTicks = Math.max(0, deferralTicks - 1);
    }
    ticksUntilRequest = Math.max(0, ticksUntilRequest - 1);
    FileDownload current = download;
    if (current != null) {
      current.handleTick();
      if (current.getSilentTicks() >= timeoutTicks) {
        timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
        current.handleFailure("");
      }
    } else if (unwrittenCount == 0 && ticksUntilRequest <= 0) {
      failedSources.clear();
      requestSegments();
    }
  }

  void handleSegmentList(String senderNode, SegmentList response) {
    List<SnapshotFile> files =
        response.getFilesList().stream()
            .filter(file -> requestedSegments.containsKey(file.getName()))
            .toList();
    if (download != null || unwrittenCount > 0) {
      return;
    }
    if (files.isEmpty()) {
      if (response.getRequestId() == requestId && !hasRequestedLoad) {
        hasRequestedLoad = true;
        sendRequest(senderNode);
      }
      return;
    }
    long nowNanos = context.loop().scheduler().getMonotonicNanos();
    if (!senderNode.equals(lastSource)) {
      lastSource = senderNode;
      window = new TransferWindow(nowNanos);
    }
    download =
        new FileDownload(
            context,
            senderNode,
            files,
            applier.isWaitingForSegment() ? TransferWindow.createUnpaced(nowNanos) : window,
            /* isRebuild= */ history.hasMissingSegments(),
            contents -> storeSegments(senderNode, contents));
  }

  void handleRange(String senderNode, RangeResponse response) {
    if (download != null) {
      download.handleResponse(senderNode, response);
    }
  }

  void close() {
    if (download != null) {
      download.close();
    }
  }

  private void requestSegments() {
    boolean isDeferred = deferralTicks > 0;
    Set<String> previousNames = requestedSegments.keySet();
    requestedSegments = history.selectMissingSegments(BATCH_SIZE, isDeferred);
    // One store's cold storage may be failing, so a repeated request goes to all of them.
    hasRequestedLoad = !Collections.disjoint(previousNames, requestedSegments.keySet());
    if (requestedSegments.isEmpty()) {
      return;
    }
    hadMissingSegments = history.hasMissingSegments();
    ticksUntilRequest = REQUEST_TICKS;
    requestId++;
    for (Role role : List.of(Role.STORE, Role.LOG_REPLICA)) {
      for (Topology.Node node : context.loop().topology().getNodes(role)) {
        if (!failedSources.contains(node.name())
            && !node.name().equals(context.getSelf().getNode())) {
          sendRequest(node.name());
        }
      }
    }
  }

  private void sendRequest(String node) {
    SegmentList.Builder request =
        SegmentList.newBuilder().setRequestId(requestId).setShouldLoad(hasRequestedLoad);
    requestedSegments.keySet().forEach(name -> request.addFilesBuilder().setName(name));
    context.sendHistoryMessage(node, HistoryMessage.newBuilder().setSegmentRequest(request));
  }

  private void storeSegments(String source, Optional<Map<String, ByteString>> contents) {
    download = null;
    if (contents.isEmpty()) {
      failedSources.add(source);
      requestSegments();
      return;
    }
    unwrittenCount = contents.get().size();
    contents
        .get()
        .forEach((name, file) ->
            history.addSegment(
                Objects.requireNonNull(requestedSegments.get(name)),
                file,
                isAdded -> finishSegment(source, name, isAdded)));
  }

  private void finishSegment(String source, String name, boolean isAdded) {
    if (!isAdded) {
      LOG.warn("A segment is damaged: shard={} source={} name={}", context.shard(), source, name);
      failedSources.add(source);
    } else if (hadMissingSegments && !history.hasMissingSegments()) {
      hadMissingSegments = false;
      LOG.info("Fetched every missing segment: shard={}", context.shard());
    }
    applier.resumeAfterSegment();
    if (--unwrittenCount == 0) {
      requestSegments();
    }
  }
}
