package dev.lantern.payments.resolution;

import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway loop's work for one acquirer in one epoch. The acquirer is contacted only under a lease
 * of that epoch (E1), and no callback runs after {@link #close}, which abandons the work wherever
 * it stands.
 */
public final class AcquirerSession {
  private static final Logger LOG = LoggerFactory.getLogger(AcquirerSession.class);
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));
  private static final long MAX_UNSENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int FAILURE_COUNT_TO_LOG = 5;

  private final GatewayPorts ports;
  private final AcquirerProfile profile;
  private final long epoch;
  private boolean isClosed;
  private boolean isListRefused;

  public AcquirerSession(GatewayPorts ports, AcquirerProfile profile, long epoch) {
    this.ports = ports;
    this.profile = profile;
    this.epoch = epoch;
  }

  public void close() {
    isClosed = true;
  }

  public AcquirerProfile getProfile() {
    return profile;
  }

  public long getEpoch() {
    return epoch;
  }

  public boolean hasFormat5() {
    return ports.shardClient().hasFormat5();
  }

  public int getShardCount() {
    return ports.topology().getPaymentShardCount();
  }

  public long getNowNanos() {
    return ports.scheduler().getMonotonicNanos();
  }

  public long getWallClockMillis() {
    return ports.scheduler().getWallClockMillis();
  }

  /** Returns whether the latest list call that was sent has failed. */
  public boolean isListRefused() {
    return isListRefused;
  }

  long getRoundTripNanos() {
    return ports.acquirerPort().getRoundTripNanos(profile.name());
  }

  public void schedule(long delayNanos, Runnable task) {
    ports.scheduler().schedule(delayNanos, guardTask(task));
  }

  /** Repeats {@code request} until the leader of {@code shard} responds. */
  public <R extends Message> void callShard(
      int shard, Message request, R responsePrototype, Consumer<R> onResponse) {
    callShardOnce(
        shard,
        request,
        responsePrototype,
        SHARD_TIMEOUT_NANOS,
        onResponse,
        () -> callShard(shard, request, responsePrototype, onResponse));
  }

  /** Repeats {@code call}, with backoff, until its result has one of {@code expectedStatuses}. */
  public void callAcquirer(
      AcquirerCall.Builder call,
      Set<AcquirerResult.Status> expectedStatuses,
      Consumer<AcquirerResult> onResult) {
    repeatCall(call.setAcquirer(profile.name()).build(), expectedStatuses, onResult, 0);
  }

  /** Sends {@code call} once, and reports a result of any status. */
  public void tryAcquirerCall(AcquirerCall.Builder call, Consumer<AcquirerResult> onResult) {
    callAcquirerOnce(call.setAcquirer(profile.name()).build(), onResult);
  }

  /** As {@link #tryAcquirerCall}, without an effect on {@link #isListRefused}. */
  public void tryUntrackedCall(AcquirerCall.Builder call, Consumer<AcquirerResult> onResult) {
    sendCall(call.setAcquirer(profile.name()).build(), onResult);
  }

  /** Performs an operation that has no card at most once for its idempotency key. */
  public void submitOperation(Operation request, Consumer<SubmissionResult> onResult) {
    ports
        .submitter()
        .submitOperation(request, AuthorizeCall.getDefaultInstance(), guardCallback(onResult));
  }

  public <R extends Message> void callShardOnce(
      int shard,
      Message request,
      R responsePrototype,
      long timeoutNanos,
      Consumer<R> onResponse,
      Runnable onTimeout) {
    ports
        .shardClient()
        .call(
            shard,
            request,
            responsePrototype,
            timeoutNanos,
            guardCallback(onResponse),
            guardTask(onTimeout));
  }

  void callAcquirerOnce(AcquirerCall call, Consumer<AcquirerResult> onResult) {
    sendCall(
        call,
        result -> {
          if (call.hasListTransactions() && result.getStatus() != AcquirerResult.Status.NOT_SENT) {
            isListRefused = result.getStatus() != AcquirerResult.Status.OK;
          }
          onResult.accept(result);
        });
  }

  private void sendCall(AcquirerCall call, Consumer<AcquirerResult> onResult) {
    ports
        .acquirerPort()
        .send(call, () -> !isClosed && ports.lease().isValid(epoch), guardCallback(onResult));
  }

  private void repeatCall(
      AcquirerCall call,
      Set<AcquirerResult.Status> expectedStatuses,
      Consumer<AcquirerResult> onResult,
      int failureCount) {
    callAcquirerOnce(
        call,
        result -> {
          if (expectedStatuses.contains(result.getStatus())) {
            onResult.accept(result);
            return;
          }
          if (failureCount + 1 == FAILURE_COUNT_TO_LOG) {
            LOG.warn(
                "Settlement call keeps failing and is repeated: acquirer={} call={} status={}",
                profile.name(),
                call.getKindCase(),
                result.getStatus());
          }
          // An unsent call costs the acquirer nothing, and an outage can end just before a cutoff.
          boolean isUnsent = result.getStatus() == AcquirerResult.Status.NOT_SENT;
          schedule(
              Math.min(
                  BACKOFF.getDelayNanos(failureCount),
                  isUnsent ? MAX_UNSENT_DELAY_NANOS : Long.MAX_VALUE),
              () -> repeatCall(call, expectedStatuses, onResult, failureCount + 1));
        });
  }

  private Runnable guardTask(Runnable task) {
    return () -> {
      if (!isClosed) {
        task.run();
      }
    };
  }

  private <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> {
      if (!isClosed) {
        callback.accept(value);
      }
    };
  }
}
