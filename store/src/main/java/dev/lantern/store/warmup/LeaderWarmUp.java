package dev.lantern.store.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.warmup.WarmUpLoop;
import dev.lantern.common.warmup.WarmUpRunner;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.MemoryShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs the code that only a shard leader runs, which a follower would otherwise first meet under a
 * takeover's load. Each round takes a new shard through payments, a takeover and their retries.
 *
 * <p>The shard is in memory, on a loop that no gateway can reach, so it changes no stored data and
 * causes no acquirer call.
 */
public final class LeaderWarmUp implements WarmUpRunner.Workload {
  static final int PAYMENT_COUNT = 250;

  private static final int SHARD = 1;
  private static final int MERCHANT_COUNT = 100;
  private static final int DECLINE_INTERVAL = 16;
  private static final long RESPONSE_TIMEOUT_SECONDS = 30;
  private static final ByteString FILLER = ByteString.copyFrom(new byte[32]);

  private final WarmUpLoop warmUpLoop = new WarmUpLoop();
  private final NodeLoop loop = warmUpLoop.getLoop();
  private final RandomGenerator random = new SplittableRandom();
  private final KeyHash keyHash = new KeyHash();
  private final List<AcquirerProfile> acquirers;

  public LeaderWarmUp(List<AcquirerProfile> acquirers) {
    this.acquirers = acquirers;
  }

  @Override
  public void runRound() {
    servePayments();
  }

  @Override
  public void close() {
    warmUpLoop.close();
  }

  /** Returns the responses to the retries that follow the takeover. */
  List<BeginIntentResponse> servePayments() {
    StateMachine machine = loop.callAndWait(this::createShard);
    SoleLeadership firstTerm = loop.callAndWait(() -> startTerm(machine, 1, 0));
    List<BeginIntent> intents = Stream.generate(this::createIntent).limit(PAYMENT_COUNT).toList();
    List<RecordOutcome> outcomes =
        callShard(intents, BeginIntentResponse.getDefaultInstance()).stream()
            .filter(BeginIntentResponse::hasGrant)
            .map(response -> createOutcome(response.getGrant().getReference()))
            .toList();
    int inDoubtCount = outcomes.size() / 5;
    callShard(
        outcomes.subList(inDoubtCount, outcomes.size()), OutcomeResponse.getDefaultInstance());

    SoleLeadership secondTerm = loop.callAndWait(() -> startTerm(machine, 2, firstTerm.stop()));
    List<BeginIntent> retries = intents.stream().map(this::createRetry).toList();
    List<BeginIntentResponse> responses =
        callShard(retries, BeginIntentResponse.getDefaultInstance());
    callShard(outcomes.subList(0, inDoubtCount), OutcomeResponse.getDefaultInstance());
    loop.runAndWait(() -> {
      secondTerm.stop();
      machine.close(true);
    });
    return responses;
  }

  private StateMachine createShard() {
    return PaymentShard.createStateMachine(
        SHARD,
        new MemoryShardStorage(loop),
        new PaymentShard.Environment(
            loop,
            loop.getRpc(),
            new BulkReadQueue(loop),
            new Topology(List.of(), 1),
            acquirers,
            ShardSettlement.createLoader(loop, acquirers)));
  }

  private SoleLeadership startTerm(StateMachine machine, long epoch, long lastIndex) {
    SoleLeadership leadership = new SoleLeadership(loop, SHARD, machine, epoch, lastIndex);
    machine.startLeading(leadership);
    return leadership;
  }

  private BeginIntent createIntent() {
    int merchant = 1 + random.nextInt(MERCHANT_COUNT);
    ByteString key =
        ByteString.copyFromUtf8(new UUID(random.nextLong(), random.nextLong()).toString());
    return BeginIntent.newBuilder()
        .setOperation(
            Operation.newBuilder()
                .setKind(OperationKind.SALE)
                .setMerchant(merchant)
                .setIdempotencyKey(key)
                .setFingerprint(FILLER.substring(0, Long.BYTES))
                .setAttemptId(random.nextLong())
                .setAcquirer(acquirers.get(random.nextInt(acquirers.size())).name())
                .setAmount(random.nextInt(100, 100_000))
                .setCurrency(random.nextBoolean() ? "usd" : "eur")
                .setEncryptedCard(FILLER)
                .setDetails(FILLER))
        .setKeyHash(keyHash.hashKey(merchant, key))
        .setEpoch(1)
        .build();
  }

  private BeginIntent createRetry(BeginIntent intent) {
    BeginIntent.Builder retry = intent.toBuilder().setEpoch(2);
    retry.getOperationBuilder().setAttemptId(random.nextLong());
    return retry.build();
  }

  private RecordOutcome createOutcome(long reference) {
    boolean isDeclined = random.nextInt(DECLINE_INTERVAL) == 0;
    return RecordOutcome.newBuilder()
        .setReference(reference)
        .setResult(
            AcquirerResult.newBuilder()
                .setStatus(
                    isDeclined ? AcquirerResult.Status.DECLINED : AcquirerResult.Status.APPROVED)
                .setTransactionId(isDeclined ? 0 : reference))
        .build();
  }

  /** Sends all {@code requests}, and returns the responses in the order of their arrival. */
  private <R extends Message> List<R> callShard(List<? extends Message> requests, R prototype) {
    List<R> responses = new ArrayList<>();
    if (requests.isEmpty()) {
      return responses;
    }
    CompletableFuture<List<R>> result = new CompletableFuture<>();
    loop.execute(() -> {
      for (Message request : requests) {
        loop.getRpc()
            .openCall(
                SHARD,
                request,
                prototype,
                response -> {
                  responses.add(response);
                  if (responses.size() == requests.size()) {
                    result.complete(responses);
                  }
                })
            .sendTo(WarmUpLoop.ADDRESS);
      }
    });
    return result.orTimeout(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
