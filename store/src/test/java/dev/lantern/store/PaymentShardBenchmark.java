package dev.lantern.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.store.storage.StorageEngine;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Measures one payment shard's leader and follower on the real storage engine, without journal or
 * network: CPU and disk for each payment, and the time of a list page. Simulated time sets the
 * rate, and so the number of payments in each checkpoint.
 *
 * <p>Arguments: an unused directory, the payment count, and the shard's payments a second.
 */
public final class PaymentShardBenchmark implements Leadership {
  private static final int MERCHANT_COUNT = 40_000;
  private static final int ENTRIES_PER_SECOND = 500;
  private static final double ACQUIRER_SECONDS = 0.83;
  private static final List<AcquirerProfile> ACQUIRERS =
      Stream.of("a", "b", "c", "d", "e", "f").map(TestAcquirers::createProfile).toList();

  /** One of 12 shards' share of a page of 100. */
  private static final int PAGE_SHARE = 9;

  private final SplittableRandom random = new SplittableRandom(1);
  private final KeyHash keyHash = new KeyHash();
  private final Map<Class<?>, RequestHandler<Message>> handlers = new HashMap<>();
  private final List<ByteString> proposals = new ArrayList<>();
  private final Queue<Long> openReferences = new ArrayDeque<>();
  private final Replica leader;
  private final Replica follower;
  private long journalIndex;
  private long journalBytes;

  /** A state machine with its own clock, and the time that its loop has spent. */
  private static final class Replica {
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Queue<Runnable> storageCallbacks = new ConcurrentLinkedQueue<>();
    private final StorageEngine engine;
    private final StateMachine machine;
    private long loopNanos;

    private Replica(Path directory) throws IOException {
      SimulatedProcess process = world.startProcess("store");
      engine = new StorageEngine(directory);
      machine =
          PaymentShard.createStateMachine(
              1,
              engine.openShard(1, storageCallbacks::add),
              new PaymentShard.Environment(
                  process,
                  new Rpc(process, process.getNetwork(1)),
                  new BulkReadQueue(process),
                  new Topology(List.of(), 1),
                  ACQUIRERS,
                  ShardSettlement.createLoader(process, ACQUIRERS)));
    }

    private void runStep(Runnable work) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      work.run();
      advanceClock(TimeUnit.SECONDS.toNanos(1) / ENTRIES_PER_SECOND);
      loopNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private void advanceClock(long nanos) {
      world.runFor(nanos);
      while (!storageCallbacks.isEmpty()) {
        storageCallbacks.remove().run();
      }
    }
  }

  private PaymentShardBenchmark(Path directory) throws IOException {
    leader = new Replica(directory.resolve("leader"));
    follower = new Replica(directory.resolve("follower"));
    leader.machine.startLeading(this);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    new PaymentShardBenchmark(directory)
        .runBenchmark(directory, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    DurableFiles.deleteRecursively(directory);
  }

  private void runBenchmark(Path directory, int paymentCount, int rate) throws IOException {
    long startCpuNanos = readOtherThreadsCpuNanos();
    for (int count = 0; count < paymentCount; count += rate / ENTRIES_PER_SECOND) {
      commitEntry(createRequests(rate));
    }
    while (follower.machine.getCheckpointPosition().getIndex() < journalIndex) {
      follower.advanceClock(TimeUnit.SECONDS.toNanos(1));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
    double micros = 1_000.0 * paymentCount;
    printFigure("leader_loop_us", leader.loopNanos / micros);
    printFigure("follower_loop_us", follower.loopNanos / micros);
    printFigure("background_us_each", (readOtherThreadsCpuNanos() - startCpuNanos) / micros / 2);
    printFigure("journal_bytes", (double) journalBytes / paymentCount);
    printFigure("largest_merchant_page_ms", timeListPage(1));
    printFigure("smallest_merchant_page_ms", timeListPage(MERCHANT_COUNT - 1));
    for (Replica replica : List.of(leader, follower)) {
      replica.machine.close(false);
      replica.engine.close();
    }
    try (Stream<Path> files = Files.walk(directory.resolve("follower"))) {
      long bytes = files.mapToLong(file -> file.toFile().length()).sum();
      printFigure("disk_bytes", (double) bytes / paymentCount);
    }
  }

  private List<Message> createRequests(int rate) {
    List<Message> requests = new ArrayList<>();
    for (int index = 0; index < rate / ENTRIES_PER_SECOND; index++) {
      requests.add(createIntent());
    }
    while (openReferences.size() > rate * ACQUIRER_SECONDS) {
      AcquirerResult.Builder result =
          AcquirerResult.newBuilder()
              .setStatus(AcquirerResult.Status.APPROVED)
              .setTransactionId(random.nextLong(1L << 36))
              .setApprovalCode(random.nextInt(Integer.MAX_VALUE));
      requests.add(
          RecordOutcome.newBuilder()
              .setReference(openReferences.remove())
              .setResult(result)
              .build());
    }
    return requests;
  }

  /** A quarter from one merchant and the rest by Zipf's law, with a UUID as the key. */
  private BeginIntent createIntent() {
    int merchant = random.nextInt(4) == 0 ? 1 : (int) Math.pow(MERCHANT_COUNT, random.nextDouble());
    ByteString key =
        ByteString.copyFromUtf8(new UUID(random.nextLong(), random.nextLong()).toString());
    return BeginIntent.newBuilder()
        .setOperation(
            Operation.newBuilder()
                .setMerchant(merchant)
                .setIdempotencyKey(key)
                .setFingerprint(createRandomBytes(8))
                .setAmount(random.nextInt(50, 50_000))
                .setCurrency("usd")
                .setEncryptedCard(createRandomBytes(43))
                .setDetails(createRandomBytes(12))
                .setAcquirer(ACQUIRERS.get(random.nextInt(ACQUIRERS.size())).name())
                .setAttemptId(random.nextLong()))
        .setKeyHash(keyHash.hashKey(merchant, key))
        .setEpoch(getEpoch())
        .build();
  }

  private void commitEntry(List<Message> requests) {
    List<ByteString> encoded = requests.stream().map(Message::toByteString).toList();
    LogPosition position = LogPosition.newBuilder().setIndex(++journalIndex).build();
    proposals.clear();
    leader.runStep(() -> {
      for (int index = 0; index < requests.size(); index++) {
        callHandler(MessageTypes.parseMessage(requests.get(index), encoded.get(index)));
      }
      leader.machine.applyEntry(position, getEpoch(), proposals);
    });
    follower.runStep(() -> follower.machine.applyEntry(position, getEpoch(), proposals));
  }

  private void callHandler(Message request) {
    Consumer<Message> responder =
        response -> {
          if (!response.toByteString().isEmpty() && response instanceof BeginIntentResponse begun) {
            if (!begun.hasGrant()) {
              throw new AssertionError("An intent was refused: " + begun);
            }
            openReferences.add(begun.getGrant().getReference());
          } else if (response instanceof ListEntries list) {
            ReadOperations.Builder read = ReadOperations.newBuilder();
            list.getEntriesList().stream()
                .limit(PAGE_SHARE)
                .forEach(entry -> read.addReferences(entry.getReference()));
            callHandler(read.build());
          }
        };
    handlers.get(request.getClass()).handleRequest(request, responder);
  }

  /** Returns the mean time of a page of 100 from a random cursor. */
  private double timeListPage(int merchant) {
    long nowMs = leader.world.findProcess("store").orElseThrow().getWallClockMillis();
    long historyMs = TimeUnit.NANOSECONDS.toMillis(leader.world.getNowNanos());
    int pageCount = 200;
    long startNanos = System.nanoTime();
    for (int index = 0; index < pageCount; index++) {
      callHandler(
          ListOperations.newBuilder()
              .setMerchant(merchant)
              .addListings(Listing.PAYMENTS)
              .setOlderThan(ListCursor.newBuilder().setTimeMs(nowMs - random.nextLong(historyMs)))
              .setLimit(100)
              .build());
    }
    return (System.nanoTime() - startNanos) / 1e6 / pageCount;
  }

  private ByteString createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  /** Storage, garbage collection and compilation. */
  private static long readOtherThreadsCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void printFigure(String name, double value) {
    System.out.printf("%-26s %.2f%n", name, value);
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public long getEpoch() {
    return 1;
  }

  @Override
  public ClusterView getClusterView() {
    return ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT).build();
  }

  @Override
  public void proposeCommand(ByteString command) {
    proposals.add(command);
    journalBytes += command.size();
  }

  @Override
  public boolean isAtCapacity() {
    return false;
  }

  @Override
  public void resignTerm() {
    throw new IllegalStateException("The benchmark has only one term");
  }

  @Override
  public void awaitStandbyCopy(Runnable onCopied) {
    onCopied.run();
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    onConfirmed.run();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    handlers.put(prototype.getClass(), (RequestHandler<Message>) handler);
  }
}
