package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.AbandonAttempt;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.GetBalance;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.ListRelayedIntents;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.webhook.WebhookOutbox;
import dev.lantern.payments.webhook.proto.PollWebhookWork;
import dev.lantern.replication.shard.Leadership;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Everything that serves one payment shard for one term. */
final class PaymentShardLeader implements ShardLeader {
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time that a gateway gets to report a result, which spans a leader change. */
  private static final long REPORT_MARGIN_MS = 2_000;

  private final Scheduler scheduler;
  private final RecordGuard guard;
  private final Topology topology;
  private final BulkReadQueue bulkReads;
  private final MerchantReads reads;
  private final AppliedState state;
  private final Leadership leadership;
  private final Proposer proposer;
  private final GapRecorder gapRecorder;
  private final SettlementLeader settlement;
  private final InDoubtTracker inDoubtTracker;
  private final IntentService intents;
  private final OutcomeService outcomes;
  private final DecisionWatchers watchers;
  private final AuthorizationExpirer expirer;
  private final AuthorizationExpirer earlyExpirer;
  private final LostCancellationSearch cancellationSearch;
  private final AcquirerUsageTracker usageTracker;
  private final SegmentSealer sealer;
  private final ErasureScheduler erasureScheduler;
  private final RecordExpirer recordExpirer;
  private Cancellable sweepTimer;
  private boolean isStopped;

  PaymentShardLeader(
      PaymentShard.Environment environment, AppliedState state, GapRecorder gapRecorder) {
    this.guard = new RecordGuard(environment.erasure().recordErrors());
    this.scheduler =
        new LeaderScheduler(environment.scheduler(), gapRecorder.getLeadership(), guard);
    this.topology = environment.topology();
    this.bulkReads = environment.bulkReads();
    this.reads =
        new MerchantReads(
            environment.merchantReads(),
            state.getOperations(),
            state.getStorage().getInventory(),
            guard);
    this.state = state;
    this.leadership = gapRecorder.getLeadership();
    this.gapRecorder = gapRecorder;
    this.proposer = new Proposer(scheduler, leadership, state.getJournalTimeMs());
    this.settlement = state.getSettlement().startLeading(this);
    this.inDoubtTracker =
        new InDoubtTracker(
            state.getOperations(),
            leadership.getEpoch(),
            getOverdueNanos(environment.acquirers()),
            this::resolveOperation);
    this.intents =
        new IntentService(
            environment,
            state,
            leadership,
            proposer,
            inDoubtTracker,
            settlement,
            reads,
            new RejectionFences(scheduler, state.getStorage(), leadership.getTerm()));
    this.outcomes =
        new OutcomeService(
            state.getOperations(), leadership, proposer, inDoubtTracker, intents, settlement);
    this.watchers = new DecisionWatchers(state.getOperations());
    this.expirer =
        new AuthorizationExpirer(
            scheduler, state, leadership, proposer, guard, TableKeys.UNCAPTURED);
    this.earlyExpirer =
        new AuthorizationExpirer(
            scheduler, state, leadership, proposer, guard, TableKeys.EARLY_EXPIRY);
    this.cancellationSearch =
        new LostCancellationSearch(scheduler, state, leadership, settlement, expirer, guard);
    this.usageTracker = new AcquirerUsageTracker(state, environment, proposer);
    this.sealer = new SegmentSealer(scheduler, state, leadership, proposer);
    this.recordExpirer = new RecordExpirer(environment, state, leadership, proposer);
    this.erasureScheduler = new ErasureScheduler(environment, state, leadership, proposer);
    this.sweepTimer = scheduler.schedule(0, this::sweepOperations);
    leadership.registerHandler(BeginIntent.getDefaultInstance(), intents::handleBeginIntent);
    leadership.registerHandler(RecordOutcome.getDefaultInstance(), outcomes::handleRecordOutcome);
    leadership.registerHandler(AbandonAttempt.getDefaultInstance(), outcomes::handleAbandonAttempt);
    leadership.registerHandler(WatchOperation.getDefaultInstance(), watchers::handleWatch);
    new AuditService(state, this, proposer, topology).registerHandlers();
    leadership.registerHandler(
        ListRelayedIntents.getDefaultInstance(),
        (query, responder) ->
            responder.accept(inDoubtTracker.listRelayedIntents(query.getRelayId())));
    leadership.registerHandler(PollWebhookWork.getDefaultInstance(), this::handleWebhookPoll);
    new PayoutService(state, this, proposer, reads).registerHandlers();
    leadership.registerHandler(
        EraseData.getDefaultInstance(),
        new RedactionService(state, leadership, proposer, reads)::handleErase);
    registerQueries(new QueryService(state, leadership, inDoubtTracker, reads, guard));
  }

  @Override
  public Leadership getLeadership() {
    return leadership;
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public void submitBulkRead(Runnable read) {
    bulkReads.submitRead(() -> {
      if (!isStopped) {
        state.getStorage().getInventory().runWhenReadable(guard.wrapTask(read));
      }
    });
  }

  @Override
  public void proposeCommand(ByteString command, Runnable onApplied) {
    proposer.proposeCommand(
        ShardCommand.newBuilder().setSettlement(command), unused -> onApplied.run());
  }

  @Override
  public void proposeResult(long reference, AcquirerResult result, Runnable onApplied) {
    outcomes.proposeResult(reference, result, DecisionSource.RESOLUTION, unused -> onApplied.run());
  }

  /** Returns the next {@code commandCount} commands that {@link #applyNextProposal} applies. */
  List<ShardCommand> peekProposals(int commandCount) {
    return proposer.peekCommands(commandCount);
  }

  /** Applies this term's oldest proposal, which is already decoded, and runs its callback. */
  void applyNextProposal(long journalIndex, long epoch) {
    Proposer.Proposal proposal = proposer.takeProposal();
    Operation operation = state.applyCommand(journalIndex, epoch, proposal.command());
    guard.runTask(() -> proposal.callback().handleApplied(operation));
    if (operation != null) {
      watchers.notifyIfDecided(operation.getReference());
    }
  }

  void stop() {
    isStopped = true;
    reads.stop();
    sweepTimer.cancel();
    expirer.stop();
    earlyExpirer.stop();
    cancellationSearch.stop();
    usageTracker.stop();
    sealer.stop();
    erasureScheduler.stop();
    recordExpirer.stop();
    settlement.stop();
  }

  private static long getOverdueNanos(List<AcquirerProfile> acquirers) {
    long callTimeoutMs =
        acquirers.stream().mapToLong(AcquirerProfile::getCallTimeoutMs).max().orElse(0);
    return Operations.SEND_DEADLINE_NANOS
        + TimeUnit.MILLISECONDS.toNanos(callTimeoutMs + REPORT_MARGIN_MS);
  }

  /** A capture must not be resubmitted while a report that may decline it awaits its commit. */
  private void resolveOperation(OpenOperation open) {
    if (!outcomes.hasProposedReport(open.getIntent().getReference())) {
      settlement.resolveOperation(open);
    }
  }

  private void registerQueries(QueryService queries) {
    leadership.registerHandler(
        FindOperation.getDefaultInstance(),
        (query, responder) -> handleFindOperation(queries, query, responder));
    leadership.registerHandler(
        ReadEvents.getDefaultInstance(),
        (query, responder) -> responder.accept(queries.readEvents(query)));
    leadership.registerHandler(ReadOperations.getDefaultInstance(), queries::handleReadOperations);
    leadership.registerHandler(
        ListOperations.getDefaultInstance(),
        new ListingService(state, leadership, proposer, reads)::handleListOperations);
    leadership.registerHandler(GetBalance.getDefaultInstance(), queries::handleGetBalance);
    leadership.registerConfirmedRead(
        GetShardStatistics.getDefaultInstance(), query -> inDoubtTracker.getStatistics());
    leadership.registerHandler(ExportOperations.getDefaultInstance(), this::handleExport);
  }

  private void handleFindOperation(
      QueryService queries, FindOperation query, Consumer<Message> responder) {
    if (query.getFencesKey()) {
      intents.fenceKey(
          query,
          () -> queries.handleFindOperation(query, responder),
          () ->
              responder.accept(FindOperationResponse.newBuilder().setIsFenceRefused(true).build()));
    } else {
      queries.handleFindOperation(query, responder);
    }
  }

  private void handleExport(ExportOperations query, Consumer<Message> responder) {
    leadership.confirmLeadership(
        () -> submitBulkRead(() -> responder.accept(ExportPageReader.readPage(state, query))));
  }

  /** Needs no confirmation: work from a stale leader is late or repeated, but never wrong. */
  private void handleWebhookPoll(PollWebhookWork poll, Consumer<Message> responder) {
    if (WebhookOutbox.mayPredateRecovery(
        poll, leadership.getClusterView(), state.getEventLog().getEventCount())) {
      return;
    }
    Runnable respond =
        () ->
            responder.accept(
                state
                    .getWebhookOutbox()
                    .readWork(
                        poll.getAfter(),
                        proposer.readJournalClock(),
                        state.getEventLog().getEventCount()));
    if (!poll.hasProgress()) {
      respond.run();
    } else if (!leadership.isAtCapacity()) {
      proposer.proposeCommand(
          ShardCommand.newBuilder()
              .setWebhookProgress(
                  WebhookOutbox.raiseDueTimes(poll.getProgress(), proposer.readJournalClock())),
          unused -> respond.run());
    }
  }

  private void sweepOperations() {
    sweepTimer = scheduler.schedule(SWEEP_PERIOD_NANOS, this::sweepOperations);
    gapRecorder.proposeGapIfDue(proposer);
    inDoubtTracker.sweepOperations(scheduler.getMonotonicNanos());
    watchers.sweepWatchers();
    intents.handleSweep();
    var _ =
        state.getStorage().tryRead(() -> usageTracker.publishUsage(leadership.getClusterView()));
  }
}
