package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.ManifestRequest;
import dev.lantern.replication.proto.ManifestResponse;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.RebuildLease;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.proto.SnapshotMessage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store keeps for the shard's other stores while they rebuild or catch up: the journal that
 * they need, and exported snapshots. Every store does so in any role, so a new term loses neither.
 */
final class SnapshotServer {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotServer.class);

  /** Ten minutes, which outlast a reboot of the holder. */
  static final int LEASE_TICKS = 12_000;

  /** A restarted store has forgotten the leases, and trims nothing until they have been renewed. */
  private static final int START_UP_TICKS = 60;

  private static final int DISK_CHECK_TICKS = 20;

  private static final class Lease {
    private Member holder = Member.getDefaultInstance();
    private long retainedIndex;
    private int remainingTicks;
    private SnapshotFiles.@Nullable Export export;
    private long exportId;
    private ManifestRequest exportRequest = ManifestRequest.getDefaultInstance();
    private boolean isExporting;

    private void closeExport() {
      if (export != null) {
        export.close();
        export = null;
      }
    }
  }

  private final ShardContext context;
  private final Applier applier;
  private final Map<String, Lease> leasesByNode = new LinkedHashMap<>();
  private final Set<RangeRequest> pendingRanges = new HashSet<>();
  private int startUpTicks = START_UP_TICKS;
  private int ticksUntilDiskCheck;

  SnapshotServer(ShardContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
  }

  /**
   * Returns the index after which the leases need the journal. They lose it at half the tail quota,
   * so that they never cause refusals (R4); their holders then continue with a newer snapshot.
   */
  long getRetainedIndex() {
    if (startUpTicks > 0) {
      return 0;
    }
    long index = Long.MAX_VALUE;
    for (Lease lease : leasesByNode.values()) {
      index = Math.min(index, lease.retainedIndex);
    }
    return context.canRetainForCatchUp() ? index : Long.MAX_VALUE;
  }

  void handleTick(ShardConfiguration configuration) {
    if (configuration.getReplicasCount() == 0) {
      return;
    }
    startUpTicks = Math.max(0, startUpTicks - 1);
    leasesByNode
        .values()
        .removeIf(lease -> {
          boolean hasEnded =
              --lease.remainingTicks <= 0
                  || !configuration.getReplicasList().contains(lease.holder.getNode())
                  || configuration.getInSyncList().contains(lease.holder);
          if (hasEnded) {
            lease.closeExport();
          }
          return hasEnded;
        });
    if (--ticksUntilDiskCheck <= 0) {
      ticksUntilDiskCheck = DISK_CHECK_TICKS;
      leasesByNode.values().forEach(this::closeExportIfDiskIsFull);
    }
  }

  /** An export keeps the files that compactions replace. Its holder continues with a newer one. */
  private void closeExportIfDiskIsFull(Lease lease) {
    SnapshotFiles.Export export = lease.export;
    if (export == null) {
      return;
    }
    export.checkDiskPressure(needsSpace -> {
      if (needsSpace && export.equals(lease.export)) {
        LOG.warn(
            "Closing an exported snapshot, because the disk is nearly full: shard={} node={}",
            context.shard(),
            lease.holder.getNode());
        lease.closeExport();
      }
    });
  }

  void handleLease(Member holder, RebuildLease message) {
    Lease lease =
        renewLease(
            holder, message.hasRetainedIndex() ? message.getRetainedIndex() : Long.MAX_VALUE);
    if (!message.getSource().equals(context.getSelf().getNode())) {
      lease.closeExport();
    }
  }

  void handleManifestRequest(Member requester, ManifestRequest request) {
    Lease lease = renewLease(requester, request.getMinIndex());
    if (lease.isExporting) {
      return;
    }
    SnapshotFiles.Export export = lease.export;
    if (export != null
        && export.getManifest().getPosition().getIndex() >= request.getMinIndex()
        && hasRequiredSegments(lease.exportRequest, request)
        && (request.getSuspectFile().isEmpty()
            || request.getRequestId() == lease.exportRequest.getRequestId())) {
      sendManifest(lease, request);
      return;
    }
    lease.closeExport();
    if (applier.isSuspended() || applier.hasDiverged() || applier.findBacklog().isPresent()) {
      sendManifest(lease, request);
    } else if (applier.getStateMachine().getCheckpointPosition().getIndex()
        >= request.getMinIndex()) {
      startExport(lease, request);
    } else if (applier.needsSnapshot() || context.log().getLastIndex() < request.getMinIndex()) {
      sendManifest(lease, request);
    }
    // Otherwise the next checkpoint will do, and the requester asks again.
  }

  void handleRangeRequest(String requesterNode, RangeRequest request) {
    long startNanos = context.loop().scheduler().getMonotonicNanos();
    Consumer<ByteString> sendResponse =
        data -> {
          RangeResponse.Builder response =
              RangeResponse.newBuilder()
                  .setRequest(request)
                  .setData(data)
                  .setServiceNanos(context.loop().scheduler().getMonotonicNanos() - startNanos);
          context.sendSnapshotMessage(
              requesterNode, SnapshotMessage.newBuilder().setRangeResponse(response));
        };
    Lease lease = leasesByNode.get(requesterNode);
    SnapshotFiles.Export export =
        lease == null || lease.exportId != request.getExportId() ? null : lease.export;
    if (export != null && containsRange(export.getManifest(), request)) {
      RangeRequest range = request.toBuilder().clearSentNanos().build();
      // A repeated request costs a slow disk nothing.
      if (pendingRanges.add(range)) {
        export.readRange(
            range,
            data -> {
              pendingRanges.remove(range);
              sendResponse.accept(data);
            });
      }
    } else {
      sendResponse.accept(ByteString.EMPTY);
    }
  }

  void close() {
    leasesByNode.values().forEach(Lease::closeExport);
  }

  private static boolean containsRange(SnapshotManifest manifest, RangeRequest range) {
    return Integer.compareUnsigned(range.getFileIndex(), manifest.getFilesCount()) < 0
        && isWithinFile(range, manifest.getFiles(range.getFileIndex()).getByteCount());
  }

  static boolean isWithinFile(RangeRequest range, long fileBytes) {
    return Integer.compareUnsigned(range.getByteCount(), TransferWindow.MAX_RANGE_BYTES) <= 0
        && range.getOffset() >= 0
        && range.getOffset() <= fileBytes - range.getByteCount();
  }

  private Lease renewLease(Member holder, long retainedIndex) {
    Lease lease = leasesByNode.computeIfAbsent(holder.getNode(), _ -> new Lease());
    lease.holder = holder;
    lease.retainedIndex = retainedIndex;
    lease.remainingTicks = LEASE_TICKS;
    return lease;
  }

  /** Returns whether the export that {@code exported} has caused also satisfies {@code request}. */
  private static boolean hasRequiredSegments(ManifestRequest exported, ManifestRequest request) {
    return !request.getRequiresEverySegment()
        || (exported.getRequiresEverySegment()
            && exported.getFirstSegmentSequence() <= request.getFirstSegmentSequence());
  }

  private void startExport(Lease lease, ManifestRequest request) {
    long firstSequence =
        request.hasFirstSegmentSequence() ? request.getFirstSegmentSequence() : Long.MAX_VALUE;
    Optional<History> history =
        applier.findHistory().filter(_ -> request.getRequiresEverySegment());
    List<String> requiredNames =
        history.map(it -> it.getSegmentCopies().requestFiles(firstSequence)).orElse(List.of());
    if (requiredNames.stream()
        .anyMatch(name -> history.orElseThrow().findFileSize(name).isEmpty())) {
      reportLackOfSegments(lease, request);
      return;
    }
    lease.isExporting = true;
    applier
        .getStateMachine()
        .getSnapshotFiles()
        .exportSnapshot(
            request.getSuspectFile(),
            firstSequence,
            result -> finishExport(lease, request, requiredNames, result));
  }

  private static boolean containsFiles(SnapshotManifest manifest, List<String> names) {
    return manifest.getFilesList().stream()
        .map(SnapshotFile::getName)
        .collect(Collectors.toSet())
        .containsAll(names);
  }

  private void finishExport(
      Lease lease,
      ManifestRequest request,
      List<String> requiredNames,
      Optional<SnapshotFiles.Export> result) {
    lease.isExporting = false;
    lease.export = result.orElse(null);
    lease.exportId = context.loop().scheduler().getRandom().nextLong();
    lease.exportRequest = request;
    if (!leasesByNode.containsValue(lease)) {
      lease.closeExport();
      return;
    }
    // The export itself can find a segment damaged, and then leaves it out.
    if (result.isPresent() && !containsFiles(result.get().getManifest(), requiredNames)) {
      lease.closeExport();
      reportLackOfSegments(lease, request);
      return;
    }
    result.ifPresent(export ->
        LOG.info(
            "Exported a snapshot: shard={} node={} index={}",
            context.shard(),
            lease.holder.getNode(),
            export.getManifest().getPosition().getIndex()));
    sendManifest(lease, request);
  }

  private void sendManifest(Lease lease, ManifestRequest request) {
    ManifestResponse.Builder response =
        ManifestResponse.newBuilder().setRequestId(request.getRequestId());
    if (lease.export != null) {
      response.setExportId(lease.exportId).setManifest(lease.export.getManifest());
    }
    sendResponse(lease, response);
  }

  private void reportLackOfSegments(Lease lease, ManifestRequest request) {
    sendResponse(
        lease,
        ManifestResponse.newBuilder().setRequestId(request.getRequestId()).setLacksSegments(true));
  }

  private void sendResponse(Lease lease, ManifestResponse.Builder response) {
    context.sendSnapshotMessage(
        lease.holder.getNode(), SnapshotMessage.newBuilder().setManifestResponse(response));
  }
}
