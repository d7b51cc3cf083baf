package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures the connectors and the simulators without a cluster: open-loop sales, then the listing
 * and settlement of all of them. The simulators run in a child process with the same JVM options.
 *
 * <p>Arguments: sales a second, seconds, and the seconds over which the rate ramps up.
 */
final class AcquirerBenchmark {
  private static final String SERVE_ARGUMENT = "serve";
  private static final int FIRST_PORT = 13_600;
  private static final int LOOP_COUNT = 4;
  private static final int REPORT_COUNT = 10;
  private static final long BATCH_ID = 1;
  private static final SimulatorOptions OPTIONS = new SimulatorOptions(10, 0, true, null);
  private static final Map<String, Endpoint> ENDPOINTS =
      SimulatedAcquirers.NAMES.stream()
          .collect(
              Collectors.toMap(
                  name -> name, name -> getEndpoint(1 + SimulatedAcquirers.NAMES.indexOf(name))));

  private record Loop(Scheduler scheduler, Acquirers acquirers) {}

  private final List<Loop> loops = new ArrayList<>();
  private final LongAdder approvalCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();
  private final LongAccumulator maxSendDelayNanos = new LongAccumulator(Math::max, 0);

  private AcquirerBenchmark(List<AcquirerProfile> profiles) {
    var group = new MultiThreadIoEventLoopGroup(LOOP_COUNT, EpollIoHandler.newFactory());
    AcquirerMetrics metrics = new AcquirerMetrics(new PrometheusRegistry());
    AcquirerHealth health = new AcquirerHealth(profiles, System.nanoTime());
    while (loops.size() < LOOP_COUNT) {
      EventLoop loop = group.next();
      Scheduler scheduler = new EventLoopScheduler(loop);
      ConnectorContext context =
          new ConnectorContext(
              scheduler, loop, Location.A, "127.0.0.1", ByteString::toStringUtf8, health, metrics);
      var acquirers = loop.submit(() -> new Acquirers(profiles, context, LOOP_COUNT));
      loops.add(new Loop(scheduler, acquirers.syncUninterruptibly().getNow()));
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments[0].equals(SERVE_ARGUMENT)) {
      Path directory = Path.of(arguments[1]);
      AcquirerSimulators.start(
          new SimulatorSettings(
              directory, directory, ENDPOINTS, getEndpoint(0), LOOP_COUNT, OPTIONS));
      return;
    }
    Path directory = Files.createTempDirectory("acquirer-benchmark");
    Secrets secrets = new Secrets(directory);
    SecretsInitializer.createClusterKeys(secrets);
    Process simulators = startSimulators(directory);
    try {
      List<AcquirerProfile> profiles =
          SimulatedAcquirers.createProfiles(OPTIONS, ENDPOINTS, secrets.getCaCertificateFile());
      AcquirerBenchmark benchmark = new AcquirerBenchmark(profiles);
      int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
      benchmark.runSales(numbers[0], numbers[1], numbers[2], simulators.toHandle());
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        profiles.stream()
            .filter(profile -> profile.settlement().reportKind() != AcquirerProfile.ReportKind.NONE)
            .forEach(profile -> executor.execute(() -> benchmark.settleSales(profile)));
      }
    } finally {
      simulators.destroyForcibly().waitFor();
      DurableFiles.deleteRecursively(directory);
    }
    System.exit(0);
  }

  private void runSales(int rate, int seconds, int rampSeconds, ProcessHandle simulators)
      throws InterruptedException {
    Thread.sleep(SECONDS.toMillis(5));
    long startNanos = System.nanoTime();
    for (Loop loop : loops) {
      loop.scheduler().execute(() -> sendDueSales(loop, startNanos, 0, rate, seconds, rampSeconds));
    }
    double intervalSeconds = (double) seconds / REPORT_COUNT;
    for (int report = 1; report <= REPORT_COUNT; report++) {
      double connectorMicros = getCpuMicros(ProcessHandle.current());
      double simulatorMicros = getCpuMicros(simulators);
      NANOSECONDS.sleep(startNanos + (long) (report * intervalSeconds * 1e9) - System.nanoTime());
      long count = approvalCount.sumThenReset();
      System.out.printf(
          "%.0f approvals/s, %d misses, max send delay %d ms, CPU us: connectors %.1f, simulators %.1f%n",
          count / intervalSeconds,
          missCount.sumThenReset(),
          NANOSECONDS.toMillis(maxSendDelayNanos.getThenReset()),
          (getCpuMicros(ProcessHandle.current()) - connectorMicros) / count,
          (getCpuMicros(simulators) - simulatorMicros) / count);
    }
    Thread.sleep(2L * AcquirerModel.MAX_LATENCY_MS);
  }

  /** Sends the sales that are due from {@code firstDueSeconds} on, and schedules itself again. */
  private void sendDueSales(
      Loop loop, long startNanos, double firstDueSeconds, int rate, int seconds, int rampSeconds) {
    double elapsedSeconds = Math.min(seconds, (System.nanoTime() - startNanos) / 1e9);
    double dueSeconds = firstDueSeconds;
    while (dueSeconds < elapsedSeconds) {
      sendSale(loop.acquirers(), startNanos + (long) (dueSeconds * 1e9));
      dueSeconds += LOOP_COUNT / (rate * Math.min(1, (dueSeconds + 1) / (rampSeconds + 1)));
    }
    double nextDueSeconds = dueSeconds;
    if (nextDueSeconds < seconds) {
      loop.scheduler()
          .schedule(
              MILLISECONDS.toNanos(1),
              () -> sendDueSales(loop, startNanos, nextDueSeconds, rate, seconds, rampSeconds));
    }
  }

  private void sendSale(Acquirers acquirers, long dueNanos) {
    String acquirer = acquirers.getRouter().reserveAcquirer(unusedName -> false);
    if (acquirer == null) {
      missCount.increment();
      return;
    }
    acquirers.send(
        Calls.createSale(Calls.createOperation()).setAcquirer(acquirer).build(),
        () -> {
          maxSendDelayNanos.accumulate(System.nanoTime() - dueNanos);
          return true;
        },
        result -> {
          acquirers.getRouter().releaseAcquirer(acquirer);
          (result.getStatus() == Status.APPROVED ? approvalCount : missCount).increment();
        });
  }

  /** Lists, uploads, closes and reads the report, one page at a time. */
  private void settleSales(AcquirerProfile profile) {
    long startNanos = System.nanoTime();
    String name = profile.name();
    long saleCount = 0;
    int partCount = 0;
    AcquirerResult page = AcquirerResult.getDefaultInstance();
    do {
      page = sendCall(name, Calls.createListing(page.getNextCursor(), AcquirerPort.MAX_PAGE_SIZE));
      saleCount += page.getTransactionsCount();
      if (profile.settlement().captureKind() == AcquirerProfile.CaptureKind.TERMINAL) {
        sendCall(name, Calls.createUpload(BATCH_ID, partCount++, page.getTransactionsList()));
      }
    } while (page.getHasMore());
    page = sendCall(name, Calls.createClose(BATCH_ID, partCount, Calls.createTotal(saleCount)));
    do {
      long cursor = page.getNextCursor();
      page = sendCall(name, Calls.createReport(BATCH_ID, cursor, AcquirerPort.MAX_PAGE_SIZE));
    } while (page.getHasMore());
    System.out.printf(
        "%s: settled %d sales in %.1f s%n",
        name, saleCount, (System.nanoTime() - startNanos) / 1e9);
  }

  private AcquirerResult sendCall(String acquirer, AcquirerCall.Builder call) {
    Loop loop = loops.get(SimulatedAcquirers.NAMES.indexOf(acquirer) % LOOP_COUNT);
    AcquirerCall request = call.setAcquirer(acquirer).build();
    CompletableFuture<AcquirerResult> result = new CompletableFuture<>();
    loop.scheduler().execute(() -> loop.acquirers().send(request, () -> true, result::complete));
    if (result.join().getStatus() != Status.OK) {
      throw new IllegalStateException(
          request.getKindCase() + " at acquirer=" + acquirer + ": " + result.join().getStatus());
    }
    return result.join();
  }

  private static Process startSimulators(Path directory) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(AcquirerBenchmark.class.getName(), SERVE_ARGUMENT, directory.toString()));
    return new ProcessBuilder(command).inheritIO().start();
  }

  private static double getCpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
  }

  private static Endpoint getEndpoint(int offset) {
    return new Endpoint("127.0.0.1", FIRST_PORT + offset);
  }
}
