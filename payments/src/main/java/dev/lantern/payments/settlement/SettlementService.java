package dev.lantern.payments.settlement;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.DrainMargin;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.resolution.CallDispatcher;
import dev.lantern.payments.resolution.DeferredOperationSender;
import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.resolution.RecoveryCapacity;
import dev.lantern.payments.resolution.Resolver;
import dev.lantern.payments.resolution.SingleInquiry;
import dev.lantern.payments.resolution.VoidSender;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.restore.LostHistory;
import dev.lantern.payments.restore.PreGapRefunds;
import dev.lantern.payments.restore.SearchProgress;
import dev.lantern.payments.restore.SuspendedCaptures;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.FindKnownSequences;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.GetRefundVoidStatus;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.ListPendingRefunds;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.StartInquiryRound;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.WithheldVoids;
import dev.lantern.payments.shard.OpenOperation;
import dev.lantern.payments.shard.SettlementLeader;
import dev.lantern.payments.shard.ShardLeader;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the resolver and the void sender, and serves settlement requests, for one term. */
final class SettlementService implements SettlementLeader {
  private final AcquirerProfiles profiles;
  private final SettlementTables tables;
  private final OperatorRemedies operatorRemedies;
  private final ShardLeader leader;
  private final CallDispatcher dispatcher;
  private final LeaderContext context;
  private final Resolver resolver;
  private final VoidSender voidSender;
  private final CaptureService captures;
  private final UncollectedCharges uncollectedCharges;
  private final Scheduler scheduler;
  private final DeferredOperationSender deferredSender;
  private final DecisionService decisions;
  private final DuplicateInquiries duplicateInquiries;

  private final HostClocks hostClocks;
  private final Map<String, DrainMargin> drainMargins = new HashMap<>();

  /** The acquirer of each drain that is proposed and not yet applied. */
  private final List<String> proposedDrains = new ArrayList<>();

  SettlementService(
      Scheduler scheduler,
      SettlementTables tables,
      OperatorRemedies operatorRemedies,
      ShardLeader leader) {
    this.profiles = tables.getProfiles();
    this.operatorRemedies = operatorRemedies;
    this.tables = tables;
    this.leader = leader;
    Leadership leadership = leader.getLeadership();
    this.dispatcher = new CallDispatcher(scheduler, leadership, profiles);
    this.context =
        new LeaderContext(scheduler, leader, profiles, dispatcher, this::proposeResolution);
    this.resolver = new Resolver(context, new SuspendedCaptures(tables)::isSuspended);
    this.voidSender = new VoidSender(context, tables.getShardState(), tables.getVoids());
    this.captures = new CaptureService(context, tables);
    this.uncollectedCharges = new UncollectedCharges(context, tables);
    this.scheduler = scheduler;
    this.hostClocks = new HostClocks(scheduler, tables.getShardState().getJournalTimeMs());
    this.decisions = new DecisionService(scheduler, tables, operatorRemedies, leader);
    this.duplicateInquiries =
        new DuplicateInquiries(context, tables, command -> handleCommand(command, _ -> {}));
    this.deferredSender =
        new DeferredOperationSender(
            context,
            tables.getShardState().getDeferredOperations(),
            refund ->
                tables.getVoids().hasUnconfirmedVoid(refund)
                    || uncollectedCharges.holdRefund(refund),
            this::isAccepting);

    SettlementReads reads = new SettlementReads(tables, leader);
    leadership.registerHandler(SettlementCommand.getDefaultInstance(), this::handleCommand);
    leadership.registerHandler(ResolveException.getDefaultInstance(), this::handleResolution);
    leadership.registerConfirmedRead(
        ListPendingRefunds.getDefaultInstance(), tables.getExceptions()::readPendingRefunds);
    leadership.registerConfirmedRead(
        GetRefundVoidStatus.getDefaultInstance(), tables.getStuckItems()::readRefundVoidStatus);
    registerBulkHandler(FindKnownSequences.getDefaultInstance(), reads::handleSequenceSearch);
    registerBulkHandler(CheckTransactions.getDefaultInstance(), reads::handleCheck);
    registerBulkHandler(ReadBatchPage.getDefaultInstance(), reads::handlePageRead);
    registerBulkHandler(StartInquiryRound.getDefaultInstance(), duplicateInquiries::handleRound);
    leadership.registerConfirmedRead(
        GetBatchStatus.getDefaultInstance(),
        new BatchStatusReader(context, tables, resolver, voidSender, captures, hostClocks)
            ::readStatus);
    leadership.registerConfirmedRead(
        ListSettledBatches.getDefaultInstance(), reads::readSettledBatches);
    leadership.registerConfirmedRead(
        ExceptionKey.getDefaultInstance(), tables.getExceptions()::readException);
    leadership.registerConfirmedRead(
        ListExceptions.getDefaultInstance(), tables.getExceptions()::readPage);
  }

  @Override
  public boolean isAccepting(Operation request) {
    String acquirer = request.getAcquirer();
    if (!profiles.isConfigured(acquirer)
        || (tables.getShardState().hasFormat4()
            && new SearchProgress(tables).mayBatchBeClosed(acquirer))
        || new ChargeEvidence(tables, acquirer).blocksRefund(request)
        || captures.exceedsQueueLimit(request)
        || new PreGapRefunds(tables).mustWait(request)
        || new SuspendedCaptures(tables).isSuspended(request)) {
      return false;
    }
    return !profiles.isHostCapture(acquirer)
        || !(tables.getBatches(acquirer).getStage() == BatchStage.DRAINING
            || proposedDrains.contains(acquirer)
            || (request.getKind() == OperationKind.SALE
                && tables.getBatches(acquirer).hasUnconfirmedClose())
            || isInDrainMargin(acquirer));
  }

  @Override
  public boolean capturesSeparately(Operation request) {
    return captures.capturesSeparately(request);
  }

  @Override
  public boolean awaitsCapture(Operation request) {
    return captures.awaitsCapture(request);
  }

  @Override
  public boolean permitsLateSend(Operation payment, boolean isRenewed) {
    String acquirer = payment.getAcquirer();
    if (!profiles.isConfigured(acquirer)) {
      return false;
    }
    // A close assumes that no send deadline of its batch starts after the drain.
    if (isRenewed && tables.getBatches(acquirer).getStage() == BatchStage.DRAINING) {
      return false;
    }
    return isAccepting(payment)
        || (Operations.isPayment(payment.getKind())
            && !tables.getBatches(acquirer).hasUnconfirmedClose()
            && new CutoffSchedule(profiles.getProfile(acquirer))
                .hasTimeForLateSend(payment.getCreatedAtMs(), scheduler.getWallClockMillis()));
  }

  /** Keeps operations from a host whose drain is late, whatever delays its coordinator (S3). */
  private boolean isInDrainMargin(String acquirer) {
    return drainMargins
        .computeIfAbsent(acquirer, _ -> new DrainMargin(profiles.getProfile(acquirer)))
        .containsTime(scheduler.getWallClockMillis());
  }

  @Override
  public boolean mayRepeatLostOperation(Operation request) {
    return decisions.isKeyProposed(request.getIdempotencyKey())
        || new LostHistory(tables).mayRepeatLostOperation(request);
  }

  @Override
  public long findHostTimeMs(String acquirer) {
    boolean hasAgeLimit =
        profiles.isConfigured(acquirer) && profiles.getProfile(acquirer).maxRequestAgeMs() > 0;
    return hasAgeLimit ? hostClocks.findTimeMs(acquirer) : 0;
  }

  @Override
  public boolean isConfigured(String acquirer) {
    return profiles.isConfigured(acquirer);
  }

  @Override
  public double computeMaxOpenCount(String acquirer) {
    return RecoveryCapacity.computeMaxOpenCount(profiles.getProfile(acquirer))
        * RecoveryCapacity.computeDistanceFactor(dispatcher.getRoundTripNanos(acquirer));
  }

  @Override
  public boolean shouldVoidRejectedPayment(String acquirer) {
    if (!profiles.isConfigured(acquirer)) {
      return false;
    }
    AcquirerProfile profile = profiles.getProfile(acquirer);
    long paymentShardCount = leader.getLeadership().getClusterView().getShardsCount() - 1L;
    long reversalsPerMinute = 60L * profile.recovery().reversalsPerSecond();
    return profile.settlement().reportKind() == AcquirerProfile.ReportKind.NONE
        && tables.getVoids().getEntries().size() * paymentShardCount < reversalsPerMinute;
  }

  @Override
  public void resolveOperation(OpenOperation operation) {
    resolver.resolveOperation(operation);
  }

  @Override
  public void confirmRefusal(long reference, Runnable onConfirmed) {
    resolver.confirmRefusal(reference, onConfirmed);
  }

  @Override
  public void inquireInBackground(Operation payment, Consumer<AcquirerResult> onResult) {
    SingleInquiry.inquirePayment(context, payment, CallRank.Priority.BACKGROUND, onResult);
  }

  @Override
  public void voidDuplicates(Operation payment, List<AcquirerTransaction> lines) {
    var strays =
        CheckTransactions.newBuilder()
            .setAcquirer(payment.getAcquirer())
            .setSkipsQueuedReferences(true);
    // A line of another kind, or without one, does not rule out a lost capture.
    lines.stream()
        .filter(line -> line.getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
        .filter(line -> line.getReference() == payment.getReference())
        .forEach(strays::addTransactions);
    if (strays.getTransactionsCount() > 0 && !leader.getLeadership().isAtCapacity()) {
      handleCommand(SettlementCommand.newBuilder().setVoidStrays(strays).build(), _ -> {});
    }
  }

  @Override
  public void stop() {
    dispatcher.stop();
    resolver.stop();
    voidSender.stop();
    captures.stop();
    uncollectedCharges.stop();
    deferredSender.stop();
    decisions.stop();
    duplicateInquiries.stop();
    hostClocks.stop();
  }

  private <M extends Message> void registerBulkHandler(
      M prototype, BiConsumer<M, Consumer<Message>> handler) {
    leader
        .getLeadership()
        .registerHandler(
            prototype,
            (request, responder) ->
                leader.submitBulkRead(() -> handler.accept(request, responder)));
  }

  private boolean isHeld() {
    return leader.getLeadership().getClusterView().getRecoveryHold();
  }

  /** A hold allows the steps that record what an acquirer did, but none that leads to a void. */
  private boolean isSuspendedByHold(SettlementCommand command) {
    BatchCommand step = command.getBatch();
    return isHeld()
        && (command.hasVoidStrays() || step.hasVoidOpenOperations() || step.hasRequestClose());
  }

  private void handleResolution(ResolveException request, Consumer<Message> responder) {
    Consumer<String> respond =
        refusal -> {
          var resolution = ExceptionResolution.newBuilder().setRefusal(refusal);
          SettlementException exception = tables.getExceptions().findException(request.getKey());
          responder.accept(
              (exception == null ? resolution : resolution.setException(exception)).build());
        };
    Operation unlistedPayment = findUnlistedPayment(request);
    if (operatorRemedies.marksRefundPaid(request)
        && !profiles.isHostCapture(request.getKey().getAcquirer())) {
      // Replicas can have different profiles, so the application cannot check this.
      respond.accept("the acquirer pays only the refunds that a batch lists: use mark-failed");
    } else if (mayRepeatLostRefund(request)) {
      respond.accept(
          "an unrecorded refund of its amount may have returned it already: decide that one first."
              + " If it is this charge's, use mark-approved for it and close-exception here");
    } else if (unlistedPayment != null) {
      adoptAfterInquiry(request, unlistedPayment, respond);
    } else {
      decisions.proposeDecision(request, respond);
    }
  }

  /** Returns whether {@code request} refunds a charge that a lost history may have refunded. */
  private boolean mayRepeatLostRefund(ResolveException request) {
    SettlementException exception = tables.getExceptions().findException(request.getKey());
    return request.getAction() == ResolveException.Action.VOID
        && exception != null
        && ExceptionActions.listActions(exception).contains(ResolveException.Action.VOID)
        && !Transactions.isRefund(exception.getTransaction())
        && (exception.getTransaction().getIsSettled() || exception.getBatchId() != 0)
        && tables
            .getExceptions()
            .loadUnrecordedTransactions()
            .hasRefundOf(request.getKey().getAcquirer(), exception.getTransaction());
  }

  /** Returns the withheld payment that {@code request} adopts, if no report has listed it. */
  private @Nullable Operation findUnlistedPayment(ResolveException request) {
    SettlementException exception = tables.getExceptions().findException(request.getKey());
    return request.getAction() == ResolveException.Action.ADOPT
            && exception != null
            && exception.getListedTransactionId() == 0
            && profiles.isConfigured(request.getKey().getAcquirer())
        ? new WithheldVoids(tables).findPayment(request.getKey())
        : null;
  }

  private void adoptAfterInquiry(
      ResolveException request, Operation payment, Consumer<String> respond) {
    SingleInquiry.inquirePayment(
        context,
        payment,
        CallRank.Priority.PAYMENT_IN_DOUBT,
        result -> {
          if (result.getStatus() != AcquirerResult.Status.APPROVED) {
            respond.accept(
                "the acquirer does not confirm an approval: an inquiry has status="
                    + result.getStatus().name().toLowerCase(Locale.ROOT));
            return;
          }
          RecordDifferences.Builder listings = RecordDifferences.newBuilder();
          for (AcquirerTransaction line : result.getTransactionsList()) {
            listings
                .addExceptionsBuilder()
                .setKey(
                    Transactions.createKey(
                        payment.getAcquirer(),
                        ExceptionKind.UNRECORDED_TRANSACTION,
                        line.getTransactionId()))
                .setTransaction(line);
          }
          leader.proposeCommand(
              SettlementCommand.newBuilder().setRecordDifferences(listings).build().toByteString(),
              () -> {});
          decisions.proposeDecision(request, respond);
        });
  }

  private void proposeResolution(ResolutionCommand command) {
    leader.proposeCommand(
        SettlementCommand.newBuilder().setResolution(command).build().toByteString(), () -> {});
  }

  private void handleCommand(SettlementCommand command, Consumer<Message> responder) {
    String acquirer = command.getBatch().getAcquirer();
    if (command.getBatch().hasDrain() && !profiles.isHostCapture(acquirer)) {
      decisions.runAfterDueAdoptions(acquirer, () -> proposeCommand(command, responder));
    } else if (command.getBatch().hasSettle()) {
      uncollectedCharges.prepareSettlement(
          command.getBatch(), () -> proposeCommand(command, responder));
    } else {
      proposeCommand(command, responder);
    }
  }

  private void proposeCommand(SettlementCommand command, Consumer<Message> responder) {
    if (isSuspendedByHold(command)) {
      return;
    }
    boolean isDrain = command.getBatch().hasDrain();
    if (isDrain) {
      proposedDrains.add(command.getBatch().getAcquirer());
    }
    leader.proposeCommand(
        command.toByteString(),
        () -> {
          if (isDrain) {
            proposedDrains.remove(command.getBatch().getAcquirer());
          }
          responder.accept(Empty.getDefaultInstance());
        });
  }
}
