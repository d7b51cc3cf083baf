package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.payout.PayoutCoordinator;
import dev.lantern.payments.payout.PayoutFiles;
import dev.lantern.payments.payout.PayoutProcedure;
import dev.lantern.payments.payout.PayoutProcedure.OpeningBalances;
import dev.lantern.payments.payout.ReturnedAccounts;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.payments.payout.TransactionPages;
import dev.lantern.payments.proto.Adjustment;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.FeeTerms;
import dev.lantern.payments.proto.FindPayout;
import dev.lantern.payments.proto.FoundPayout;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.RunRecord;
import dev.lantern.payments.proto.TransactionPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Real shards, a payout procedure whose every step can fail, and the files that a bank receives.
 */
final class PayoutFixture implements ShardCaller, PayoutFiles {
  static final int SHARD_COUNT = 3;
  static final int MERCHANT_COUNT = 6;

  /** 2.9% and 30 minor units. */
  static final FeeTerms FEE_TERMS =
      FeeTerms.newBuilder().setRate(29_000).setFixedAmount(30).build();

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  final SimulatedShards cluster;
  final MerchantDirectory directory = new MerchantDirectory();
  final ReturnedAccounts returnedAccounts;
  final List<RunRecord> publishedRuns = new ArrayList<>();
  final List<String> messages = new ArrayList<>();
  final TreeMap<Integer, RunRecord> records = new TreeMap<>();
  Optional<String> directoryId = Optional.empty();

  /** Runs before and after each call to a shard, and each write to the directory. */
  Runnable stepHook = () -> {};

  private int keyCount;

  PayoutFixture() {
    this(ErasureSettings.DEFAULT);
  }

  PayoutFixture(ErasureSettings erasureSettings) {
    cluster = new SimulatedShards(SHARD_COUNT, 1, erasureSettings);
    returnedAccounts = new ReturnedAccounts(this, cluster.shardClient::hasFormat5);
    BankAccount account = BankAccount.newBuilder().setIban("DE89370400440532013000").build();
    MerchantChanges.Builder changes = MerchantChanges.newBuilder();
    changes.addBillingSettingsBuilder().addDebtorAccounts(account);
    for (int number = 1; number <= MERCHANT_COUNT; number++) {
      changes.addMerchantsBuilder().setNumber(number).getBillingBuilder().addBankAccounts(account);
    }
    directory.applyChanges(changes.build());
  }

  Operation completeSale(int merchant, long amount) {
    return completeOperation(
        SimulatedShards.createSale("key" + keyCount++, amount).toBuilder()
            .setMerchant(merchant)
            .setFeeTerms(FEE_TERMS)
            .build());
  }

  Operation completeRefund(Operation payment, long amount) {
    return completeOperation(
        SimulatedShards.createFollowUp(OperationKind.REFUND, "key" + keyCount++, payment, amount));
  }

  Operation completeOperation(Operation request) {
    return cluster.completeOperation(request).getOperation();
  }

  /** Later operations join batch 2. */
  void startSecondBatch() {
    cluster.runForSeconds(61);
  }

  void settleBatch(long batchId) {
    for (int shard = 1; shard <= SHARD_COUNT; shard++) {
      cluster.commitAction(shard, state -> state.getLedger().postSettlement("a", batchId));
    }
  }

  PayoutStatus submitCommand(int merchant, PayoutCommand.Builder command) {
    return cluster.callLeader(
        PayoutKeys.getShard(merchant, SHARD_COUNT),
        command.build(),
        PayoutStatus.getDefaultInstance());
  }

  Operation adjustBalance(int merchant, String key, long amount) {
    Adjustment.Builder adjustment =
        Adjustment.newBuilder().setMerchant(merchant).setKey(key).setCurrency("usd");
    return submitCommand(
            merchant, PayoutCommand.newBuilder().setAdjustment(adjustment.setAmount(amount)))
        .getOperation();
  }

  void payBalances() {
    payBalances(OpeningBalances.UNKNOWN, false);
  }

  void payBalances(OpeningBalances openingBalances, boolean isNewDirectory) {
    PayoutProcedure.Options options =
        new PayoutProcedure.Options(1, Long.MAX_VALUE, 1, openingBalances, isNewDirectory);
    new PayoutProcedure(createCoordinator(), this, options, messages::add).payBalances();
  }

  PayoutCoordinator createCoordinator() {
    return new PayoutCoordinator(this, directory, () -> {}, returnedAccounts, false);
  }

  /** Returns the amounts that the bank has transferred to {@code merchant}. */
  List<Long> listTransfers(int merchant) {
    return publishedRuns.stream()
        .flatMap(record -> record.getOrdersList().stream())
        .filter(order -> order.getMerchant() == merchant && order.hasDestination())
        .map(PayoutOrder::getAmount)
        .toList();
  }

  long getAvailableAmount(int merchant) {
    return cluster.getBalance(merchant).getAmountsList().stream()
        .mapToLong(Balance.Amounts::getAvailable)
        .sum();
  }

  /** Returns the transactions that the API lists for a payout, without the payout's own. */
  List<Operation> listPaidOperations(int merchant, int runId) {
    PayoutKey key =
        PayoutKey.newBuilder().setRunId(runId).setMerchant(merchant).setCurrency("usd").build();
    FoundPayout found =
        cluster.callLeader(
            PayoutKeys.getShard(merchant, SHARD_COUNT),
            FindPayout.newBuilder().setKey(key).build(),
            FoundPayout.getDefaultInstance());
    ReadTransactions request =
        ReadTransactions.newBuilder()
            .setRunId(runId)
            .setPreviousRunId(found.getPreviousRunId())
            .setCurrency("usd")
            .setQuery(
                ListOperations.newBuilder()
                    .setMerchant(merchant)
                    .addAllListings(BalanceChanges.LISTINGS)
                    .setLimit(10))
            .build();
    List<Operation> operations = new ArrayList<>();
    while (true) {
      TransactionPage page =
          TransactionPages.mergePages(
              request, callAllShards(request, TransactionPage.getDefaultInstance()));
      page.getViewsList().forEach(view -> operations.add(view.getOperation()));
      if (!page.hasResumeCursor()) {
        break;
      }
      request = TransactionPages.createNextRequest(request, page);
    }
    assertThat(operations.stream().mapToLong(BalanceChanges::computeNetAmount).sum()).isZero();
    assertThat(operations.remove(found.getView().getOperation())).isTrue();
    return operations;
  }

  /** Restarts the followers from their checkpoints, and audits every replica. */
  void assertLedgerIsIntact() {
    cluster.shards.forEach(TestShardGroup::restartFollower);
    for (int shard = 1; shard <= SHARD_COUNT; shard++) {
      List<AuditReport> reports = cluster.auditShard(shard);
      assertThat(reports.getFirst().getViolationsList()).isEmpty();
      assertThat(reports.getLast()).isEqualTo(reports.getFirst());
    }
  }

  @Override
  public int getShardCount() {
    return SHARD_COUNT;
  }

  @Override
  public <R extends Message> Supplier<R> startCall(int shard, Message request, R prototype) {
    CompletableFuture<R> result = new CompletableFuture<>();
    cluster.shardClient.call(
        shard, request, prototype, TIMEOUT_NANOS, result::complete, () -> result.cancel(false));
    cluster.runForSeconds(0.01);
    stepHook.run();
    return () -> {
      R response;
      try {
        response = cluster.awaitResult(result);
      } catch (CancellationException e) {
        throw new OperationException("The leader of shard=" + shard + " did not answer");
      }
      stepHook.run();
      return response;
    };
  }

  @Override
  public Optional<String> findDirectoryId() {
    return directoryId;
  }

  @Override
  public String createDirectoryId() {
    if (directoryId.isEmpty()) {
      directoryId = Optional.of("directory" + keyCount++);
    }
    return directoryId.get();
  }

  @Override
  public List<Integer> listRunIds() {
    return List.copyOf(records.keySet());
  }

  @Override
  public RunRecord readRecord(int runId) {
    return records.get(runId);
  }

  @Override
  public void publishRun(RunRecord record) {
    stepHook.run();
    records.put(record.getRun().getId(), record);
    publishedRuns.add(record);
    stepHook.run();
  }
}
