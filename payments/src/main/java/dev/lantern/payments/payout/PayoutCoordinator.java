package dev.lantern.payments.payout;

import dev.lantern.common.OperationException;
import dev.lantern.payments.merchants.BankAccounts;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.CarriedBalances;
import dev.lantern.payments.proto.GetPayoutStatus;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutOrders;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutState;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.ReadPayoutTotals;
import dev.lantern.payments.proto.ReadRunPayouts;
import dev.lantern.payments.proto.RunPayouts;
import dev.lantern.payments.proto.RunRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes all shards through the steps of a run: cut, post, close (S9). It keeps no state, so any
 * gateway resumes a run, and two that work on the same run compute the same amounts.
 */
public final class PayoutCoordinator implements PayoutCluster {
  /** Steps of 500 raised the p99 of payments by 19% (journal/payouts.md). */
  private static final int MERCHANTS_PER_STEP = 250;

  /** With a commit of 30 ms, this limits a run to about 16,000 merchants a second. */
  private static final int MAX_OPEN_STEP_COUNT = 2;

  private static final OptionalLong NO_REPLAY = OptionalLong.empty();

  /** A command that has been sent. */
  private interface Step {
    PayoutStatus awaitStatus();
  }

  private record AccountKey(int merchant, String currency) {}

  private final ShardCaller shards;
  private final MerchantDirectory merchants;
  private final Runnable directoryBarrier;
  private final ReturnedAccounts returnedAccounts;
  private final boolean isSandbox;

  /**
   * In a sandbox, the operator and each merchant without a bank account have a test account.
   *
   * @param directoryBarrier returns once {@code merchants} has every change from before its call
   */
  public PayoutCoordinator(
      ShardCaller shards,
      MerchantDirectory merchants,
      Runnable directoryBarrier,
      ReturnedAccounts returnedAccounts,
      boolean isSandbox) {
    this.directoryBarrier = directoryBarrier;
    this.returnedAccounts = returnedAccounts;
    this.shards = shards;
    this.merchants = merchants;
    this.isSandbox = isSandbox;
  }

  @Override
  public PayoutState readState() {
    List<PayoutStatus> statuses = readStatuses();
    PayoutState.Builder state =
        PayoutState.newBuilder()
            .setFinishedRunId(Integer.MAX_VALUE)
            .setRecoveryId(statuses.getFirst().getRecoveryId());
    for (PayoutStatus status : statuses) {
      if (status.getRecoveryId() != state.getRecoveryId()) {
        throw new OperationException("A recovery is in progress. Repeat the command");
      }
      PayoutCut cut = status.getLastCut();
      if (cut.getRun().getId() > state.getLastRun().getId()) {
        state.setLastRun(cut.getRun()).setIsPublished(cut.getIsPublished());
      }
      int finishedRunId = Math.max(0, cut.getRun().getId() - (cut.getIsClosed() ? 0 : 1));
      state
          .setFinishedRunId(Math.min(state.getFinishedRunId(), finishedRunId))
          .setIsHeld(state.getIsHeld() || status.getIsHeld())
          .setHasEarlierPostings(state.getHasEarlierPostings() || status.getHasEarlierPostings());
      if (state.getUnreviewedRecoveryId() == 0) {
        state.setUnreviewedRecoveryId(status.getUnreviewedRecoveryId());
      }
    }
    return state.build();
  }

  @Override
  public CarriedBalances executeRun(PayoutRun proposal) {
    CarriedBalances.Builder carried = CarriedBalances.newBuilder();
    PayoutState state = readState();
    if (proposal.getId() <= state.getFinishedRunId()) {
      return carried.build();
    }
    PayoutRun run = state.getLastRun();
    boolean hasFormat5 = returnedAccounts.format5Check().getAsBoolean();
    directoryBarrier.run();
    Set<Integer> unreadableMerchants =
        run.getId() == 0 || run.getHasRetainedReturns()
            ? Set.of()
            : returnedAccounts.restoreMarks(merchants, proposal.getId(), hasFormat5);
    if (proposal.getId() != run.getId()) {
      boolean hasRetainedReturns = hasFormat5 && unreadableMerchants.isEmpty();
      run = startRun(proposal.toBuilder().setHasRetainedReturns(hasRetainedReturns).build(), state);
    }
    cutShards(run, NO_REPLAY);
    // A return that the cut covers has marked its account before its posting.
    directoryBarrier.run();
    Queue<Runnable> openSteps = new ArrayDeque<>();
    List<Merchant> page = merchants.listMerchants(0, MERCHANTS_PER_STEP);
    while (!page.isEmpty()) {
      List<PayoutOrder> orders = createOrders(run, page, unreadableMerchants, carried);
      if (openSteps.size() == MAX_OPEN_STEP_COUNT) {
        openSteps.remove().run();
      }
      openSteps.add(startPosting(run.getId(), orders, NO_REPLAY));
      page = merchants.listMerchants(page.getLast().number(), MERCHANTS_PER_STEP);
    }
    openSteps.forEach(Runnable::run);
    closeShards(run.getId(), NO_REPLAY);
    return carried.build();
  }

  @Override
  public RunRecord readRun(int runId) {
    RunRecord.Builder record = RunRecord.newBuilder();
    streamRun(runId, record::mergeFrom);
    return record.build();
  }

  /** Passes a finished run to {@code consumer}, in parts that merge into its record. */
  public void streamRun(int runId, Consumer<RunRecord> consumer) {
    for (int shard = 1; shard <= shards.getShardCount(); shard++) {
      ReadRunPayouts.Builder query = ReadRunPayouts.newBuilder().setRunId(runId);
      do {
        RunPayouts page =
            shards.startCall(shard, query.build(), RunPayouts.getDefaultInstance()).get();
        if (!page.getCut().getIsClosed()) {
          throw new OperationException("Run " + runId + " has not finished in shard=" + shard);
        }
        RunRecord.Builder part = RunRecord.newBuilder().addAllOrders(page.getOrdersList());
        if (shard == 1 && query.getFirstSequence() == 0) {
          part.setRun(page.getCut().getRun());
        }
        consumer.accept(part.build());
        query.setFirstSequence(page.getNextSequence());
      } while (query.getFirstSequence() != 0);
    }
  }

  @Override
  public void markPublished(int runId) {
    startStep(1, PayoutCommand.newBuilder().setPublishedRunId(runId), NO_REPLAY).awaitStatus();
  }

  @Override
  public void replayRun(RunRecord record) {
    int runId = record.getRun().getId();
    OptionalLong replayId = OptionalLong.of(record.getRecoveryId());
    // The recovery can also have lost the marks that preceded the run.
    cutShards(record.getRun().toBuilder().clearHasRetainedReturns().build(), replayId);
    for (int start = 0; start < record.getOrdersCount(); start += MERCHANTS_PER_STEP) {
      int end = Math.min(record.getOrdersCount(), start + MERCHANTS_PER_STEP);
      startPosting(runId, record.getOrdersList().subList(start, end), replayId).run();
    }
    if (!record.getHasMore()) {
      closeShards(runId, replayId);
    }
  }

  @Override
  public void confirmReview(long recoveryId) {
    shards.callAllShards(
        PayoutCommand.newBuilder().setReviewedRecoveryId(recoveryId).build(),
        PayoutStatus.getDefaultInstance());
  }

  private List<PayoutStatus> readStatuses() {
    return shards.callAllShards(
        GetPayoutStatus.getDefaultInstance(), PayoutStatus.getDefaultInstance());
  }

  /** Shard 1 decides between the terms of concurrent proposals. */
  private PayoutRun startRun(PayoutRun proposal, PayoutState state) {
    int lastRunId = state.getLastRun().getId();
    if (state.getFinishedRunId() != lastRunId || proposal.getId() != lastRunId + 1) {
      throw new OperationException(
          "Run %d cannot start: the last finished run is %d"
              .formatted(proposal.getId(), state.getFinishedRunId()));
    }
    PayoutRun.Builder run =
        proposal.toBuilder().addAllDebtorAccounts(merchants.getDebtorAccounts());
    if (run.getDebtorAccountsCount() == 0 && isSandbox) {
      run.addDebtorAccounts(BankAccounts.createTestAccount(0, "Lantern Sandbox"));
    } else if (run.getDebtorAccountsCount() == 0 && !run.getIsExternal()) {
      throw new OperationException(
          "No account to pay from is set. Use 'lantern payout set-account'");
    }
    PayoutRun started =
        startStep(1, PayoutCommand.newBuilder().setCut(run), NO_REPLAY)
            .awaitStatus()
            .getLastCut()
            .getRun();
    if (started.getId() != proposal.getId()) {
      throw createSupersededError(proposal.getId());
    }
    return started;
  }

  /** A shard that lost runs whose records are lost too gets an empty run for each. */
  private void cutShards(PayoutRun run, OptionalLong replayId) {
    List<PayoutStatus> statuses = readStatuses();
    List<Step> calls = new ArrayList<>();
    for (int shard = 1; shard <= statuses.size(); shard++) {
      int lastRunId = statuses.get(shard - 1).getLastCut().getRun().getId();
      for (int runId = lastRunId + 1; runId <= run.getId(); runId++) {
        Step call =
            startStep(
                shard, PayoutCommand.newBuilder().setCut(run.toBuilder().setId(runId)), replayId);
        if (runId < run.getId()) {
          call.awaitStatus();
        } else {
          calls.add(call);
        }
      }
    }
    calls.forEach(Step::awaitStatus);
  }

  private List<PayoutOrder> createOrders(
      PayoutRun run,
      List<Merchant> page,
      Set<Integer> unreadableMerchants,
      CarriedBalances.Builder carried) {
    ReadPayoutTotals.Builder query = ReadPayoutTotals.newBuilder().setRunId(run.getId());
    page.forEach(merchant -> query.addMerchants(merchant.number()));
    Map<AccountKey, Long> sums = new LinkedHashMap<>();
    for (PayoutTotals totals :
        shards.callAllShards(query.build(), PayoutTotals.getDefaultInstance())) {
      if (totals.getIsSuperseded()) {
        throw createSupersededError(run.getId());
      }
      for (PayoutTotals.Total total : totals.getTotalsList()) {
        sums.merge(
            new AccountKey(total.getMerchant(), total.getCurrency()),
            total.getAmount(),
            Math::addExact);
      }
    }
    Map<Integer, Merchant> merchantsByNumber = new HashMap<>();
    page.forEach(merchant -> merchantsByNumber.put(merchant.number(), merchant));
    List<PayoutOrder> orders = new ArrayList<>();
    sums.forEach((key, amount) -> {
      PayoutOrder.Builder order =
          PayoutOrder.newBuilder()
              .setMerchant(key.merchant())
              .setCurrency(key.currency())
              .setAmount(amount);
      Merchant merchant = Objects.requireNonNull(merchantsByNumber.get(key.merchant()));
      if (amount < 0) {
        carried.setNegativeCount(carried.getNegativeCount() + 1);
      } else if (amount > 0
          && !run.getIsExternal()
          && unreadableMerchants.contains(key.merchant())) {
        carried.setUnreadableReturnCount(carried.getUnreadableReturnCount() + 1);
      } else if (amount > 0
          && (run.getIsExternal() || trySetDestination(order, run, merchant, carried))) {
        orders.add(order.build());
      }
    });
    return orders;
  }

  /** Returns false, and counts the cause in {@code carried}, if the order cannot be paid. */
  private boolean trySetDestination(
      PayoutOrder.Builder order,
      PayoutRun run,
      Merchant merchant,
      CarriedBalances.Builder carried) {
    MerchantRecord details = merchant.details();
    BankAccount account =
        BankAccounts.findAccount(details.getBilling().getBankAccountsList(), order.getCurrency());
    if (account == null && isSandbox) {
      account =
          BankAccounts.recordReturns(
              BankAccounts.createTestAccount(merchant.number(), ""),
              details.getBilling().getReturnedAccountsList());
    }
    if (merchant.isDisabled()) {
      carried.setDisabledCount(carried.getDisabledCount() + 1);
    } else if (account == null) {
      carried.setWithoutBankAccountCount(carried.getWithoutBankAccountCount() + 1);
    } else if (!account.getReturnedPayoutId().isEmpty()) {
      carried.setReturnedAccountCount(carried.getReturnedAccountCount() + 1);
    } else if (BankAccounts.findAccount(run.getDebtorAccountsList(), order.getCurrency()) == null) {
      carried.setWithoutDebtorAccountCount(carried.getWithoutDebtorAccountCount() + 1);
    } else {
      String name = account.getHolderName().isEmpty() ? details.getName() : account.getHolderName();
      order.setDestination(account.toBuilder().clearCurrency().setHolderName(name));
    }
    return order.hasDestination();
  }

  /** Sends each order to its merchant's shard. The result waits until all have committed. */
  private Runnable startPosting(int runId, List<PayoutOrder> orders, OptionalLong replayId) {
    Map<Integer, PayoutOrders.Builder> ordersByShard = new TreeMap<>();
    for (PayoutOrder order : orders) {
      ordersByShard
          .computeIfAbsent(
              PayoutKeys.getShard(order.getMerchant(), shards.getShardCount()),
              _ -> PayoutOrders.newBuilder().setRunId(runId))
          .addOrders(order);
    }
    List<Step> calls = new ArrayList<>();
    ordersByShard.forEach((shard, part) ->
        calls.add(startStep(shard, PayoutCommand.newBuilder().setPostPayouts(part), replayId)));
    return () -> calls.forEach(Step::awaitStatus);
  }

  private void closeShards(int runId, OptionalLong replayId) {
    List<Step> calls = new ArrayList<>();
    for (int shard = 1; shard <= shards.getShardCount(); shard++) {
      calls.add(startStep(shard, PayoutCommand.newBuilder().setCloseRunId(runId), replayId));
    }
    calls.forEach(Step::awaitStatus);
  }

  private Step startStep(int shard, PayoutCommand.Builder command, OptionalLong replayId) {
    replayId.ifPresent(command::setReplayRecoveryId);
    Supplier<PayoutStatus> call =
        shards.startCall(shard, command.build(), PayoutStatus.getDefaultInstance());
    return () -> {
      PayoutStatus status = call.get();
      if (status.getIsRefused()) {
        throw new OperationException(
            "A recovery of shard=" + shard + " has interrupted the run. Repeat the command");
      }
      return status;
    };
  }

  private static OperationException createSupersededError(int runId) {
    return new OperationException(
        "Run " + runId + " is no longer the last run of every shard. Repeat the command");
  }
}
