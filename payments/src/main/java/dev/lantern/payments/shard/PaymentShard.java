package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.erasure.ErasureContext;
import dev.lantern.payments.erasure.MarkedSegmentEraser;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.ShardImage;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.segment.SegmentRewriter;
import dev.lantern.replication.segment.SegmentedHistory;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica of one payment shard: the entry point for a store and for the simulator. */
public final class PaymentShard implements CheckpointedStateMachine.State {
  private static final int ACCOUNTS_PER_FLUSH = 128;

  /**
   * What the payment shards of one store loop have in common.
   *
   * @param usageByShard where each leader publishes the acquirers that its shard needs
   */
  public record Environment(
      Scheduler scheduler,
      Rpc rpc,
      BulkReadQueue bulkReads,
      MerchantReadQueue merchantReads,
      Topology topology,
      List<AcquirerProfile> acquirers,
      SettlementState.Loader settlementLoader,
      Map<Integer, AcquirerUsage> usageByShard,
      ErasureContext erasure) {
    /** Creates an environment whose acquirer usage nobody reads. */
    public Environment(
        Scheduler scheduler,
        Rpc rpc,
        BulkReadQueue bulkReads,
        Topology topology,
        List<AcquirerProfile> acquirers,
        SettlementState.Loader settlementLoader) {
      this(
          scheduler,
          rpc,
          bulkReads,
          new MerchantReadQueue(scheduler),
          topology,
          acquirers,
          settlementLoader,
          new HashMap<>(),
          ErasureContext.createDefault());
    }
  }

  private final Environment environment;
  private final AppliedState state;
  private final IntentPrefetcher prefetcher;
  private final RecordDependencies dependencies;
  private final Optional<History> history;
  private final Cancellable auditHandler;
  private final CvcVault cvcVault;
  private final SegmentRewriter rewriter;
  private @Nullable List<ByteString> lastCommands;
  private List<ShardCommand> lastParsedCommands = List.of();
  private @Nullable PaymentShardLeader leader;
  private @Nullable PendingTerm pendingTerm;

  /** A term whose only proposal is a gap. Its requests are deferred until that is applied. */
  private record PendingTerm(GapRecorder gapRecorder, Cancellable requestDeferral) {}

  private PaymentShard(int shard, ShardStorage storage, Environment environment, ByteString image) {
    this.environment = environment;
    this.state =
        new AppliedState(
            shard,
            environment.scheduler(),
            environment.bulkReads(),
            new SegmentedStorage(environment.scheduler(), storage, Records::appendRetainedBytes),
            MessageTypes.parseMessage(ShardImage.getDefaultInstance(), image),
            environment.settlementLoader());
    environment.erasure().tablesByShard().put(shard, state.getErasure().getTable());
    state
        .getStorage()
        .getColdTier()
        .setEraser(new MarkedSegmentEraser(state.getErasure().getTable()));
    this.rewriter =
        new SegmentRewriter(
            environment.scheduler(),
            state.getStorage(),
            environment.erasure().settings().getPassInterval());
    this.prefetcher = new IntentPrefetcher(state.getOperations());
    this.dependencies = new RecordDependencies(state);
    state.getStorage().getColdTier().setPinner(dependencies::pinPendingFamilies);
    this.history =
        Optional.of(new SegmentedHistory(state.getStorage(), state::captureImage, this::canApply));
    LedgerAuditor auditor = state.getAuditor();
    this.cvcVault = new CvcVault(shard, environment);
    this.auditHandler =
        environment
            .rpc()
            .registerHandler(
                shard,
                GetAuditReport.getDefaultInstance(),
                (request, responder) -> responder.accept(auditor.getReport(request.getAuditId())));
  }

  /** Opens the replica of {@code shard} at the checkpoint in {@code storage}. */
  public static StateMachine createStateMachine(
      int shard, ShardStorage storage, Environment environment) {
    return new CheckpointedStateMachine(
        environment.scheduler(),
        storage,
        image -> new PaymentShard(shard, storage, environment, image));
  }

  @Override
  public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
    List<ShardCommand> decoded = decodeCommands(commands);
    prefetcher.prefetchIntents(decoded);
    try {
      for (ShardCommand command : decoded) {
        if (leader != null) {
          leader.applyNextProposal(position.getIndex(), epoch);
        } else {
          state.applyCommand(position.getIndex(), epoch, command);
        }
      }
    } catch (MissingRecordException e) {
      // The command is half applied, so no RecordGuard among the callers may catch this.
      throw new IllegalStateException(
          "shard=" + state.getShard() + " is corrupt at index=" + position.getIndex(), e);
    }
    if (pendingTerm != null && !commands.isEmpty()) {
      leader = new PaymentShardLeader(environment, state, pendingTerm.gapRecorder());
      endPendingTerm();
    }
  }

  private boolean canApply(List<ByteString> commands) {
    return (state.getStorage().getInventory().isEverySegmentLocal()
            && state.getStorage().getBacklog().isComplete()
            && !commands.isEmpty())
        || dependencies.canApply(decodeCommands(commands));
  }

  /** {@link #canApply} precedes {@link #applyEntry} with the same list, which is parsed once. */
  @SuppressWarnings("ReferenceEquality")
  private List<ShardCommand> decodeCommands(List<ByteString> commands) {
    if (leader != null) {
      return leader.peekProposals(commands.size());
    }
    if (commands != lastCommands) {
      lastCommands = commands;
      lastParsedCommands = parseCommands(commands);
    }
    return lastParsedCommands;
  }

  private static List<ShardCommand> parseCommands(List<ByteString> commands) {
    List<ShardCommand> decoded = new ArrayList<>(commands.size());
    for (ByteString command : commands) {
      decoded.add(MessageTypes.parseMessage(ShardCommand.getDefaultInstance(), command));
    }
    return decoded;
  }

  @Override
  public void startLeading(Leadership term) {
    Leadership leadership =
        new FetchingLeadership(
            term,
            state.getStorage().getInventory(),
            dependencies,
            new RecordGuard(environment.erasure().recordErrors()));
    Scheduler scheduler = environment.scheduler();
    GapRecorder gapRecorder = new GapRecorder(scheduler, state, leadership);
    // Entries are lost only between terms. No request or timer may act on the state before its gap.
    if (gapRecorder.proposeGapIfDue(
        new Proposer(scheduler, leadership, state.getJournalTimeMs()))) {
      pendingTerm = new PendingTerm(gapRecorder, environment.rpc().deferRequests(state.getShard()));
    } else {
      leader = new PaymentShardLeader(environment, state, gapRecorder);
    }
  }

  private void endPendingTerm() {
    if (pendingTerm != null) {
      pendingTerm.requestDeferral().cancel();
      pendingTerm = null;
    }
  }

  @Override
  public void stopLeading() {
    state.getStorage().getInventory().cancelReads();
    endPendingTerm();
    if (leader != null) {
      leader.stop();
      leader = null;
    }
  }

  @Override
  public Optional<History> findHistory() {
    return history;
  }

  @Override
  public boolean flushCache() {
    return state.getAccounts().flushAccounts(ACCOUNTS_PER_FLUSH);
  }

  @Override
  public Supplier<ByteString> captureImage() {
    return state.captureImage();
  }

  @Override
  public void close() {
    stopLeading();
    auditHandler.cancel();
    cvcVault.cancel();
    rewriter.stop();
    environment.erasure().tablesByShard().remove(state.getShard());
    state.getAuditor().cancelAudit();
    state.getStorage().stop();
  }
}
