package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.sandbox.acquirer.AcquirerModel.Deduplication;
import dev.lantern.sandbox.acquirer.CallFaults.Effect;
import dev.lantern.sandbox.acquirer.OperationProcessor.Decision;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One acquirer behind its protocol: delays, faults and the choice of thread. Authorizations run on
 * their connection's loop; all other calls run in order on one thread of this acquirer.
 */
final class AcquirerSimulator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AcquirerSimulator.class);

  /** Inquiries and reversals involve no issuer, and so take this fraction of the usual latency. */
  private static final int RECOVERY_LATENCY_DIVISOR = 4;

  /** The round trip to a distant acquirer, for the calls about lists, batches and reports. */
  private static final int BATCH_LATENCY_MS = 200;

  private record LatencyRange(int minMs, int maxMs) {}

  private final AcquirerModel model;
  private final SimulatorOptions options;
  private final RowFile file;

  private final OperationProcessor operations;
  private final RecoveryProcessor recovery;
  private final BatchProcessor batches;
  private final ScheduledExecutorService serialExecutor =
      Executors.newSingleThreadScheduledExecutor();
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final Set<SimulatorMode> faults = ConcurrentHashMap.newKeySet();
  private final CallFaults callFaults = new CallFaults();
  private volatile @Nullable LatencyRange slowRange;
  private Instant nextCutoff;

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the executor.
  AcquirerSimulator(AcquirerModel model, SimulatorOptions options, Path recordDirectory)
      throws IOException {
    this.model = model;
    this.options = options;
    file = RowFile.openForWriting(recordDirectory, model);
    RowStore store = new RowStore(file);
    operations = new OperationProcessor(model, options, store);
    recovery = new RecoveryProcessor(model, options, store);
    batches = new BatchProcessor(model, store);
    nextCutoff = findNextCutoff();
    serialExecutor.scheduleAtFixedRate(this::runDueCutoff, 1, 1, SECONDS);
  }

  /** Returns false if the acquirer is down, in which case the caller closes the connection. */
  boolean acceptSession(Session session) {
    channels.add(session.channel());
    return !faults.contains(SimulatorMode.DOWN);
  }

  /** Processes {@code request}, which arrived on the loop of {@code session}. */
  void handleRequest(Request request, Session session, Responder responder) {
    if (request.call().getAuthorize().getIsVerification()) {
      verifyCard(request, session, responder);
      return;
    }
    if (request.call().hasAuthorize()) {
      int latencyMs = processOperation(request, session, responder);
      if (faults.contains(SimulatorMode.DUPLICATE_REQUESTS)
          || faults.contains(SimulatorMode.DUPLICATE_REQUESTS_LATE)) {
        deliverDuplicate(request, latencyMs, session, responder);
      }
      return;
    }
    serialExecutor.execute(() -> {
      try {
        processSerially(request, session, responder);
      } catch (RuntimeException e) {
        LOG.error("Request failed: acquirer={}", model.getName(), e);
      }
    });
  }

  /** Returns when {@code mode} is in force, with the parameters in {@code request}. */
  void applyMode(SimulatorMode mode, ModeRequest request) {
    switch (mode) {
      case SLOW -> {
        int minMs = request.minMs();
        int maxMs = request.maxMs();
        if (minMs < 0 || maxMs < Math.max(1, minMs)) {
          throw new IllegalArgumentException(
              "slow needs 0 <= --min-ms <= --max-ms and --max-ms >= 1, got "
                  + minMs
                  + " and "
                  + maxMs);
        }
        slowRange = new LatencyRange(minMs, maxMs);
        faults.remove(SimulatorMode.DOWN);
      }
      case REJECT, REJECT_RECOVERY, SERVER_ERROR, PARTIAL_APPROVAL -> {
        callFaults.addRule(mode, request);
        faults.remove(SimulatorMode.DOWN);
      }
      case DROP_RESPONSES, DROP_ALL_RESPONSES, DUPLICATE_REQUESTS, DUPLICATE_REQUESTS_LATE -> {
        faults.add(mode);
        faults.remove(SimulatorMode.DOWN);
      }
      case DOWN -> {
        faults.add(mode);
        channels.close().awaitUninterruptibly();
      }
      case NORMAL -> {
        faults.clear();
        callFaults.clearRules();
        slowRange = null;
      }
      case AGE_LIMIT_OFF, AGE_LIMIT_ON ->
          operations.setAgeLimit(mode == SimulatorMode.AGE_LIMIT_ON);
      case CUTOFF ->
          CompletableFuture.runAsync(
                  () -> batches.runCutoff(System.currentTimeMillis()), serialExecutor)
              .join();
    }
  }

  /** Waits for a batch that is being closed. */
  @Override
  public void close() throws IOException {
    serialExecutor.close();
    file.close();
  }

  private void processSerially(Request request, Session session, Responder responder) {
    if (request.isOperation()) {
      processOperation(request, session, responder);
      return;
    }
    long nowMs = System.currentTimeMillis();
    Effect effect = callFaults.drawEffect(request.call());
    AcquirerResult result = AcquirerResult.getDefaultInstance();
    if (request.isRecovery()) {
      result = recovery.processRecovery(request, effect, nowMs);
    } else if (!effect.preventsProcessing()) {
      result = batches.processBatchCall(request.call(), nowMs);
    }
    if (!faults.contains(SimulatorMode.DROP_ALL_RESPONSES)) {
      int latencyMs =
          request.isRecovery() ? drawLatencyMs(RECOVERY_LATENCY_DIVISOR) : BATCH_LATENCY_MS;
      scheduleResponse(session, latencyMs, responder.prepareResponse(applyEffect(effect, result)));
    }
  }

  private void verifyCard(Request request, Session session, Responder responder) {
    if (answersOperations()) {
      AcquirerResult result =
          applyEffect(
              callFaults.drawEffect(request.call()),
              Issuer.verifyCard(request.call().getAuthorize()));
      scheduleResponse(session, drawLatencyMs(1), responder.prepareResponse(result));
    }
  }

  private boolean answersOperations() {
    return !faults.contains(SimulatorMode.DROP_RESPONSES)
        && !faults.contains(SimulatorMode.DROP_ALL_RESPONSES);
  }

  private static void scheduleResponse(Session session, int latencyMs, Runnable response) {
    session.scheduleTask(
        latencyMs,
        () -> {
          if (session.channel().isActive()) {
            response.run();
          }
        });
  }

  /** Returns the latency that was drawn. */
  private int processOperation(Request request, Session session, @Nullable Responder responder) {
    int latencyMs = drawLatencyMs(1);
    Effect effect = callFaults.drawEffect(request.call());
    Decision decision =
        operations.processOperation(request, effect, latencyMs, System.currentTimeMillis());
    if (responder != null && answersOperations()) {
      Runnable response = responder.prepareResponse(applyEffect(effect, decision.result()));
      Row row = decision.row();
      session.scheduleTask(
          latencyMs,
          () -> {
            if (session.channel().isActive()) {
              response.run();
              row.setRespondedAtMs(System.currentTimeMillis());
            }
          });
    }
    return latencyMs;
  }

  /**
   * An ISO 8583 connection carries the responses to both copies, an HTTP stream only the first. The
   * acquirer that deduplicates only completed approvals approves both, except under {@link
   * SimulatorMode#DUPLICATE_REQUESTS_LATE}.
   */
  private void deliverDuplicate(
      Request request, int latencyMs, Session session, Responder responder) {
    Responder copyResponder =
        switch (model.getProtocol()) {
          case ISO_8583 -> responder;
          case HTTP_JSON -> null;
        };
    if (model.deduplication == Deduplication.REPLAY_COMPLETED_APPROVAL
        && !faults.contains(SimulatorMode.DUPLICATE_REQUESTS)) {
      session.scheduleTask(latencyMs + 1, () -> processOperation(request, session, copyResponder));
    } else {
      processOperation(request, session, copyResponder);
    }
  }

  private static AcquirerResult applyEffect(Effect effect, AcquirerResult result) {
    return switch (effect) {
      case NONE, PARTIAL_APPROVAL -> result;
      case REJECTION -> AcquirerResult.newBuilder().setStatus(Status.REJECTED).build();
      case ERROR_BEFORE_PROCESSING, ERROR_AFTER_PROCESSING -> AcquirerResult.getDefaultInstance();
    };
  }

  private int drawLatencyMs(int divisor) {
    LatencyRange range = slowRange;
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return range == null
        ? model.drawLatencyMs(random) / divisor
        : (int) random.nextLong(range.minMs(), range.maxMs() + 1L);
  }

  private void runDueCutoff() {
    if (!Instant.now().isBefore(nextCutoff)) {
      batches.runCutoff(System.currentTimeMillis());
      nextCutoff = findNextCutoff();
    }
  }

  private Instant findNextCutoff() {
    ZoneId zone = model.getCutoffZone(options);
    ZonedDateTime now = ZonedDateTime.now(zone);
    ZonedDateTime today = now.with(model.getCutoffTime(options));
    return (today.isAfter(now) ? today : now.plusDays(1).with(model.getCutoffTime(options)))
        .toInstant();
  }
}
