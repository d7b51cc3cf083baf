package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ManifestRequest;
import dev.lantern.replication.proto.ManifestResponse;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.RebuildLease;
import dev.lantern.replication.proto.RebuildPhase;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotMessage;
import dev.lantern.replication.proto.SnapshotNeeded;
import dev.lantern.replication.shard.SnapshotFiles.ImportRefusal;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a store replica that the journal no longer covers up to date, from the files of another
 * store's checkpoint. Terms do not concern it, and no timeout applies to its own disk.
 *
 * <pre>
 * IDLE        -> REQUESTING         the leader cannot stream to this replica, or none can lead
 * REQUESTING  -> PREPARING          a source has sent a manifest
 * PREPARING   -> WAITING_FOR_SPACE  and back, each second
 * PREPARING   -> INSTALLING         an empty state, to make room, and back
 * PREPARING   -> COPYING -> VERIFYING -> INSTALLING -> CATCHING_UP -> IDLE
 * any earlier than INSTALLING -> REQUESTING, after a failure; received files are kept
 * </pre>
 */
final class ReplicaRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRebuilder.class);

  /** The period of leases, manifest requests and checks for disk space. */
  private static final int RETRY_TICKS = 20;

  private enum State {
    IDLE(RebuildPhase.REBUILD_PHASE_CATCHING_UP),
    REQUESTING(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SOURCE),
    PREPARING(RebuildPhase.REBUILD_PHASE_COPYING),
    WAITING_FOR_SPACE(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE),
    COPYING(RebuildPhase.REBUILD_PHASE_COPYING),
    VERIFYING(RebuildPhase.REBUILD_PHASE_INSTALLING),
    INSTALLING(RebuildPhase.REBUILD_PHASE_INSTALLING),
    CATCHING_UP(RebuildPhase.REBUILD_PHASE_CATCHING_UP);

    private final RebuildPhase phase;

    State(RebuildPhase phase) {
      this.phase = phase;
    }
  }

  private final ShardContext context;
  private final Applier applier;
  private final RequiredSegments requiredSegments;
  private final SnapshotFiles files;
  private final SnapshotSourceSelector sources;
  private final ProgressEstimator estimator = new ProgressEstimator();
  private ShardConfiguration configuration = ShardConfiguration.getDefaultInstance();
  private State state = State.IDLE;

  /** Changes with the state. It identifies a manifest request, and cancels older callbacks. */
  private long stateId;

  private int stateTicks;
  private int ticksUntilLease;

  /** Leases are renewed until this runs out, so a replica that is stuck retains nothing. */
  private int activeTicks;

  private long minIndex;
  private long leaderCommitIndex;
  private boolean isUrgent;
  private boolean isShortOfSpace;
  private boolean sourceLacksSegments;

  /** Whether the replica has waited since the manifest arrived, so that the source may be gone. */
  private boolean isManifestStale;

  /** Once true, a backlog is a retransmission, and no longer keeps the store out of the sets. */
  private boolean hasCaughtUp;

  private String suspectFile = "";
  private ManifestResponse export = ManifestResponse.getDefaultInstance();
  private @Nullable SnapshotDownload download;
  private boolean mayHaveImport;
  private long copiedBytes;
  private long totalBytes;

  ReplicaRebuilder(ShardContext context, Applier applier, RequiredSegments requiredSegments) {
    this.requiredSegments = requiredSegments;
    this.context = context;
    this.applier = applier;
    this.files = applier.getStateMachine().getSnapshotFiles();
    this.sources = new SnapshotSourceSelector(context, files.getInterruptedSource());
    this.mayHaveImport = !files.getInterruptedSource().isEmpty();
    this.stateId = context.loop().scheduler().getRandom().nextLong();
  }

  void updateView(ClusterView view) {
    configuration = view.getShards(context.shard());
    if (state == State.CATCHING_UP && isMember()) {
      enterState(State.IDLE);
    }
  }

  void handleSnapshotNeeded(SnapshotNeeded needed) {
    boolean isOutdated =
        !applier.needsSnapshot()
            && needed.getStartIndex() <= context.replicatedLog().getCommitIndex();
    if (isOutdated || applier.isSuspended()) {
      return;
    }
    isUrgent = needed.getIsUrgent();
    requiredSegments.recordSnapshotNeeded(needed);
    minIndex = Math.max(needed.getStartIndex(), context.log().getStart().getIndex());
    if (!isTransferring()) {
      copiedBytes = 0;
      totalBytes = 0;
      requestManifest();
    } else if (state == State.COPYING && getSnapshotIndex() < minIndex) {
      LOG.warn(
          "The journal after the snapshot was trimmed; continuing with a newer one: shard={}",
          context.shard());
      requestManifest();
    }
  }

  /** The log has accepted {@code range} from the leader, so no snapshot is needed. */
  void handleAcceptedRange(EntryRange range) {
    stopTransfer();
    discardImport();
    leaderCommitIndex = range.getCommitIndex();
    hasCaughtUp |= leaderCommitIndex <= range.getPrevious().getIndex();
    if (state == State.CATCHING_UP && !hasCaughtUp && CatchUpPacer.isBacklog(range)) {
      recordProgress();
    } else if (range.getEntriesCount() > 0) {
      activeTicks = SnapshotServer.LEASE_TICKS;
    }
  }

  /** Frees the files and the reserved space of a transfer that has stopped. */
  void discardImport() {
    if (mayHaveImport) {
      mayHaveImport = false;
      sources.reset();
      files.discardImport();
    }
  }

  /** Stops requesting and copying, and keeps the received files. */
  void stopTransfer() {
    if (isTransferring()) {
      enterState(State.IDLE);
    }
  }

  void handleManifest(ManifestResponse response) {
    if (state != State.REQUESTING || response.getRequestId() != stateId) {
      return;
    }
    sourceLacksSegments = response.getLacksSegments();
    if (!response.hasManifest()) {
      abandonSource(sourceLacksSegments ? "it lacks segments" : "it has no usable checkpoint");
      return;
    }
    export = response;
    isManifestStale = false;
    suspectFile = "";
    totalBytes =
        response.getManifest().getFilesList().stream().mapToLong(SnapshotFile::getByteCount).sum();
    prepareImport();
  }

  void handleRange(RangeResponse response) {
    if (download != null) {
      download.handleResponse(response);
    }
  }

  void handleTick() {
    stateTicks++;
    activeTicks = Math.max(0, activeTicks - 1);
    startIfRequiredByWitnesses();
    switch (state) {
      case IDLE -> {}
      case REQUESTING -> {
        if (!abandonSourceIfSilent(stateTicks) && stateTicks % RETRY_TICKS == 0) {
          sendManifestRequest();
        }
      }
      case WAITING_FOR_SPACE -> {
        if (stateTicks >= RETRY_TICKS) {
          prepareImport();
        }
      }
      case COPYING -> continueDownload();
      case PREPARING, VERIFYING, INSTALLING -> {
        if (!isShortOfSpace) {
          recordProgress();
        }
      }
      case CATCHING_UP -> {
        long lag = Math.max(0, leaderCommitIndex - applier.getAppliedIndex());
        estimator.recordRemainingAmount(context.loop().scheduler().getMonotonicNanos(), lag);
      }
    }
    if (--ticksUntilLease <= 0 && activeTicks > 0 && !isMember()) {
      sendLease();
    }
  }

  boolean isWaitingForSpace() {
    return state == State.WAITING_FOR_SPACE;
  }

  boolean isWaitingForSegments() {
    return state == State.REQUESTING && sourceLacksSegments;
  }

  Optional<RebuildProgress> createProgress() {
    if (state == State.IDLE) {
      return Optional.empty();
    }
    RebuildProgress.Builder progress =
        RebuildProgress.newBuilder()
            .setPhase(state.phase)
            .setSource(sources.getSource())
            .setCopiedBytes(Math.min(copiedBytes, totalBytes))
            .setTotalBytes(totalBytes);
    if (state == State.PREPARING && isShortOfSpace) {
      progress.setPhase(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE);
    } else if (download != null && download.getSilentTicks() > RETRY_TICKS) {
      progress.setPhase(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SOURCE);
    } else if (state == State.CATCHING_UP && context.log().getLastIndex() >= leaderCommitIndex) {
      // It only waits for the store's other replicas.
      progress.setRemainingSeconds(0);
    } else {
      progress.setBytesPerSecond(state == State.COPYING ? (long) estimator.getRate() : 0);
      estimator.estimateRemainingSeconds().ifPresent(progress::setRemainingSeconds);
    }
    return Optional.of(progress.build());
  }

  /** The snapshot supersedes the whole log, so no acknowledged entry is given up for it. */
  private void startIfRequiredByWitnesses() {
    long index = configuration.getRequiredSnapshotIndex();
    if (index > 0
        && (state == State.IDLE || state == State.CATCHING_UP)
        && !configuration.getLeader().equals(context.getSelf())
        && (applier.needsSnapshot() || context.log().getLastIndex() < index)) {
      // No leader names its base, which is at or after this one.
      LogPosition base =
          configuration.hasBase() ? configuration.getBase() : configuration.getInitialBase();
      handleSnapshotNeeded(
          SnapshotNeeded.newBuilder().setStartIndex(index).setIsUrgent(true).setBase(base).build());
    }
  }

  private boolean isTransferring() {
    return state != State.IDLE && state != State.INSTALLING && state != State.CATCHING_UP;
  }

  private boolean isMember() {
    return configuration.getInSyncList().contains(context.getSelf());
  }

  private long getSnapshotIndex() {
    return export.getManifest().getPosition().getIndex();
  }

  private void enterState(State newState) {
    if (download != null) {
      copiedBytes = download.getCopiedBytes();
      download.close();
      download = null;
    }
    state = newState;
    stateId++;
    stateTicks = 0;
    estimator.reset();
  }

  /** Returns a callback that does nothing once the state has changed. */
  private <T> Consumer<T> bindToState(Consumer<T> callback) {
    long boundId = stateId;
    return result -> {
      if (stateId == boundId) {
        callback.accept(result);
      }
    };
  }

  private void recordProgress() {
    activeTicks = SnapshotServer.LEASE_TICKS;
    context.loop().snapshotActivity().recordProgress();
  }

  private void requestManifest() {
    enterState(State.REQUESTING);
    activeTicks = SnapshotServer.LEASE_TICKS;
    sendManifestRequest();
    sendLease();
  }

  private void sendManifestRequest() {
    sources.selectSourceIfAbsent(configuration);
    if (!sources.getSource().isEmpty()) {
      ManifestRequest.Builder request =
          ManifestRequest.newBuilder()
              .setRequestId(stateId)
              .setMinIndex(minIndex)
              .setSuspectFile(suspectFile);
      requiredSegments.addToRequest(request, configuration);
      context.sendSnapshotMessage(
          sources.getSource(), SnapshotMessage.newBuilder().setManifestRequest(request));
    }
  }

  private void sendLease() {
    ticksUntilLease = RETRY_TICKS;
    RebuildLease.Builder lease = RebuildLease.newBuilder();
    switch (state) {
      case IDLE, CATCHING_UP -> lease.setRetainedIndex(context.log().getLastIndex());
      case REQUESTING -> lease.setRetainedIndex(minIndex).setSource(sources.getSource());
      default -> {
        if (!isShortOfSpace) {
          lease.setRetainedIndex(getSnapshotIndex()).setSource(sources.getSource());
        }
      }
    }
    for (String node : configuration.getReplicasList()) {
      if (!node.equals(context.getSelf().getNode())) {
        context.sendSnapshotMessage(node, SnapshotMessage.newBuilder().setLease(lease));
      }
    }
  }

  private boolean abandonSourceIfSilent(int silentTicks) {
    // After a restart, the amount on disk is unknown until a manifest arrives.
    long bytesAtStake = mayHaveImport ? Math.max(1, copiedBytes) : 0;
    if (sources.getSource().isEmpty()
        || !sources.hasTimedOut(configuration, silentTicks, bytesAtStake, isUrgent)) {
      return false;
    }
    sources.extendTimeout();
    abandonSource("it does not respond");
    return true;
  }

  /** The next source is asked after the retry period, which limits the rate of refusals. */
  private void abandonSource(String cause) {
    LOG.warn(
        "Cannot copy a snapshot from source={}, because {}: shard={}",
        sources.getSource(),
        cause,
        context.shard());
    sources.recordFailure();
    enterState(State.REQUESTING);
  }

  private void prepareImport() {
    enterState(State.PREPARING);
    mayHaveImport = true;
    files.prepareImport(
        sources.getSource(), export.getManifest(), bindToState(this::handlePreparation));
  }

  private void handlePreparation(SnapshotFiles.Preparation preparation) {
    switch (preparation) {
      case SnapshotFiles.Import target -> startDownload(target);
      case ImportRefusal.UNSUPPORTED_MANIFEST ->
          abandonSource("this release cannot read its files");
      case ImportRefusal.NO_SPACE -> waitForSpace();
      case ImportRefusal.STATE_OCCUPIES_SPACE -> discardStateIfUnneeded();
    }
  }

  private void waitForSpace() {
    if (!isShortOfSpace) {
      LOG.warn(
          "The snapshot waits for disk space: shard={} totalBytes={}", context.shard(), totalBytes);
    }
    isShortOfSpace = true;
    isManifestStale = true;
    enterState(State.WAITING_FOR_SPACE);
  }

  /**
   * A replica that holds the base may be its site's only copy of the earlier entries (R4). Any
   * other may be the last copy of the shard, unless a source has just offered a newer one.
   */
  private void discardStateIfUnneeded() {
    if (applier.isSuspended()
        || (requiredSegments.holdsBase(configuration) && !applier.needsSnapshot())) {
      waitForSpace();
      return;
    }
    if (isManifestStale) {
      requestManifest();
      return;
    }
    LOG.warn("Deleting outdated state to make room for a snapshot: shard={}", context.shard());
    enterState(State.INSTALLING);
    applier.replaceState(files::discardState, this::prepareImport);
  }

  private void startDownload(SnapshotFiles.Import target) {
    enterState(State.COPYING);
    isShortOfSpace = false;
    recordProgress();
    SnapshotDownload.Listener listener =
        new SnapshotDownload.Listener() {
          @Override
          public void handleCompletion() {
            enterState(State.VERIFYING);
            target.verifyCheckpoint(bindToState(isValid -> installIfValid(target, isValid)));
          }

          @Override
          public void handleFailure(String failedFile) {
            suspectFile = failedFile;
            enterState(State.REQUESTING);
          }
        };
    SnapshotDownload started =
        new SnapshotDownload(context, sources.getSource(), export, target, listener);
    download = started;
    copiedBytes = started.getCopiedBytes();
    LOG.info(
        "Copying a snapshot: shard={} source={} index={} totalBytes={} presentBytes={}",
        context.shard(),
        sources.getSource(),
        getSnapshotIndex(),
        totalBytes,
        copiedBytes);
    started.requestRanges();
  }

  private void continueDownload() {
    SnapshotDownload current = download;
    if (current == null || abandonSourceIfSilent(current.getSilentTicks())) {
      return;
    }
    if (current.getCopiedBytes() > copiedBytes) {
      copiedBytes = current.getCopiedBytes();
      recordProgress();
    }
    estimator.recordRemainingAmount(
        context.loop().scheduler().getMonotonicNanos(), totalBytes - copiedBytes);
    current.handleTick();
  }

  private void installIfValid(SnapshotFiles.Import target, boolean isValid) {
    if (!isValid) {
      abandonSource("its files do not open");
    } else if (applier.isSuspended() || getSnapshotIndex() <= applier.getAppliedIndex()) {
      enterState(State.IDLE);
    } else {
      enterState(State.INSTALLING);
      applier.replaceState(target::install, this::startCatchingUp);
    }
  }

  private void startCatchingUp() {
    LOG.info("Installed a snapshot: shard={} index={}", context.shard(), getSnapshotIndex());
    mayHaveImport = false;
    sources.reset();
    enterState(State.CATCHING_UP);
    hasCaughtUp = false;
    context.replicatedLog().advanceCommitIndex(applier.getAppliedIndex());
  }
}
