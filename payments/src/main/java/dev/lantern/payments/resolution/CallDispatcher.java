package dev.lantern.payments.resolution;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.resolution.proto.AwaitRecoveryCalls;
import dev.lantern.payments.resolution.proto.FetchRecoveryCalls;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.RecoveryCalls;
import dev.lantern.payments.resolution.proto.ReportRecoveryResult;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one shard leader's recovery calls until a {@link RateLimitedSender} has the rate to send
 * them.
 *
 * <p>The backlog stays here, and not at the gateway, so that an operation which a late report (P4)
 * decides in the meantime costs no call, and so that the loss of a gateway loses no queue position.
 */
public final class CallDispatcher {
  /** Covers the gateway's buffer and both messages, on top of the acquirer's own timeout. */
  private static final long REPORT_MARGIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record OpenCall(RecoveryTask task, Cancellable timeout) {}

  private final Scheduler scheduler;
  private final long epoch;
  private final AcquirerProfiles profiles;
  private final Map<RateLimitId, Lane> lanes = new HashMap<>();
  private final Map<Long, OpenCall> openCalls = new HashMap<>();
  private long nextCallId;
  private boolean isStopped;

  public CallDispatcher(Scheduler scheduler, Leadership leadership, AcquirerProfiles profiles) {
    this.scheduler = scheduler;
    this.epoch = leadership.getEpoch();
    this.profiles = profiles;
    // A random first id keeps results for an earlier leader from matching new calls.
    this.nextCallId = scheduler.getRandom().nextLong();
    leadership.registerHandler(AwaitRecoveryCalls.getDefaultInstance(), this::handleAwait);
    leadership.registerHandler(FetchRecoveryCalls.getDefaultInstance(), this::handleFetch);
    leadership.registerHandler(ReportRecoveryResult.getDefaultInstance(), this::handleReport);
  }

  /** Ends the term: no task is called again. */
  public void stop() {
    isStopped = true;
    lanes.clear();
    openCalls.clear();
  }

  /** Queues one call of {@code task} after {@code delayNanos}. */
  void submitTask(String acquirer, RateLimitId.Limit limit, RecoveryTask task, long delayNanos) {
    RateLimitId laneId = RateLimitId.newBuilder().setAcquirer(acquirer).setLimit(limit).build();
    scheduler.schedule(
        Math.max(0, delayNanos),
        () -> {
          if (!isStopped && !task.isObsolete()) {
            getLane(laneId).addTask(task);
          }
        });
  }

  private Lane getLane(RateLimitId laneId) {
    return lanes.computeIfAbsent(laneId, unused -> new Lane());
  }

  private void handleAwait(AwaitRecoveryCalls request, Consumer<Message> responder) {
    if (request.getEpoch() == epoch) {
      Lane lane = getLane(request.getLane());
      lane.waitingGateway = responder;
      lane.notifyGateway();
    }
  }

  private void handleFetch(FetchRecoveryCalls request, Consumer<Message> responder) {
    if (request.getEpoch() != epoch || !profiles.isConfigured(request.getLane().getAcquirer())) {
      return;
    }
    Lane lane = getLane(request.getLane());
    long timeoutMs = profiles.getProfile(request.getLane().getAcquirer()).getCallTimeoutMs();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs) + REPORT_MARGIN_NANOS;
    RecoveryCalls.Builder response = RecoveryCalls.newBuilder();
    while (response.getCallsCount() < request.getMaxCount() && lane.hasTasks()) {
      RecoveryTask task = lane.removeTask();
      if (!task.isObsolete()) {
        long id = nextCallId++;
        Cancellable timeout =
            scheduler.schedule(
                timeoutNanos, () -> completeCall(id, AcquirerResult.getDefaultInstance()));
        openCalls.put(id, new OpenCall(task, timeout));
        response.addCalls(RecoveryCall.newBuilder().setId(id).setCall(task.createCall()));
      }
    }
    responder.accept(response.setHasMore(lane.hasTasks()).build());
  }

  private void handleReport(ReportRecoveryResult report, Consumer<Message> responder) {
    completeCall(report.getId(), report.getResult());
    responder.accept(Empty.getDefaultInstance());
  }

  private void completeCall(long id, AcquirerResult result) {
    OpenCall call = openCalls.remove(id);
    if (call != null) {
      call.timeout().cancel();
      call.task().handleResult(result);
    }
  }

  private static final class Lane {
    private final Queue<RecoveryTask> urgentTasks = new ArrayDeque<>();
    private final Queue<RecoveryTask> otherTasks = new ArrayDeque<>();
    private @Nullable Consumer<Message> waitingGateway;

    private void addTask(RecoveryTask task) {
      (task.isUrgent() ? urgentTasks : otherTasks).add(task);
      notifyGateway();
    }

    private boolean hasTasks() {
      return !urgentTasks.isEmpty() || !otherTasks.isEmpty();
    }

    private RecoveryTask removeTask() {
      return (urgentTasks.isEmpty() ? otherTasks : urgentTasks).remove();
    }

    private void notifyGateway() {
      if (waitingGateway != null && hasTasks()) {
        waitingGateway.accept(Empty.getDefaultInstance());
        waitingGateway = null;
      }
    }
  }
}
