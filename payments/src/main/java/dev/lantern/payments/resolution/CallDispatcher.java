package dev.lantern.payments.resolution;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.resolution.proto.AwaitRecoveryCalls;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.FetchRecoveryCalls;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.RecoveryCalls;
import dev.lantern.payments.resolution.proto.ReportRecoveryResult;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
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

  static final Comparator<CallRank> RANK_ORDER =
      Comparator.comparingInt(CallRank::getPriorityValue).thenComparingLong(CallRank::getTimeMs);

  private record QueuedTask(RecoveryTask task, CallRank rank, long number) {}

  private record OpenCall(RecoveryTask task, Cancellable timeout) {}

  private final Scheduler scheduler;
  private final long epoch;
  private final AcquirerProfiles profiles;
  private final Map<RateLimitId, TaskQueue> queues = new HashMap<>();
  private final Map<Long, OpenCall> openCalls = new HashMap<>();
  private final Map<String, Long> roundTripNanosByAcquirer = new HashMap<>();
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
    queues.clear();
    openCalls.clear();
  }

  /** Returns the round trip that the sender for {@code acquirer} last reported, or 0. */
  public long getRoundTripNanos(String acquirer) {
    return roundTripNanosByAcquirer.getOrDefault(acquirer, 0L);
  }

  /** Queues one call of {@code task} after {@code delayNanos}. */
  void submitTask(String acquirer, RateLimitId.Limit limit, RecoveryTask task, long delayNanos) {
    RateLimitId limitId = RateLimitId.newBuilder().setAcquirer(acquirer).setLimit(limit).build();
    scheduler.schedule(
        Math.max(0, delayNanos),
        () -> {
          if (!isStopped && !task.isObsolete()) {
            getQueue(limitId).addTask(task);
          }
        });
  }

  private TaskQueue getQueue(RateLimitId limitId) {
    return queues.computeIfAbsent(limitId, unused -> new TaskQueue());
  }

  private void handleAwait(AwaitRecoveryCalls request, Consumer<Message> responder) {
    if (request.getEpoch() == epoch) {
      roundTripNanosByAcquirer.put(request.getLimitId().getAcquirer(), request.getRoundTripNanos());
      TaskQueue queue = getQueue(request.getLimitId());
      queue.waitingGateway = responder;
      queue.notifyGateway();
    }
  }

  private void handleFetch(FetchRecoveryCalls request, Consumer<Message> responder) {
    if (request.getEpoch() != epoch || !profiles.isConfigured(request.getLimitId().getAcquirer())) {
      return;
    }
    TaskQueue queue = getQueue(request.getLimitId());
    long timeoutMs = profiles.getProfile(request.getLimitId().getAcquirer()).getCallTimeoutMs();

    RecoveryCalls.Builder response = RecoveryCalls.newBuilder();
    for (RecoveryTask task : queue.removeTasks(request.getMaxCount())) {
      long id = nextCallId++;
      RecoveryCall.Builder call = task.createCall().setId(id);
      long timeoutNanos =
          REPORT_MARGIN_NANOS
              + TimeUnit.MILLISECONDS.toNanos(
                  Math.max(
                      timeoutMs,
                      call.getCall().getHasLongTimeout() ? AcquirerPort.LONG_TIMEOUT_MS : 0));
      Cancellable timeout =
          scheduler.schedule(
              timeoutNanos, () -> completeCall(id, AcquirerResult.getDefaultInstance()));
      openCalls.put(id, new OpenCall(task, timeout));
      response.addCalls(call);
    }
    if (queue.hasTasks()) {
      response.setHasMore(true).setNextRank(queue.getNextRank());
    }
    responder.accept(response.build());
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

  private static final class TaskQueue {
    private final Queue<QueuedTask> tasks =
        new PriorityQueue<>(
            Comparator.comparing(QueuedTask::rank, RANK_ORDER)
                .thenComparingLong(QueuedTask::number));
    private long addedCount;
    private @Nullable Consumer<Message> waitingGateway;

    private void addTask(RecoveryTask task) {
      tasks.add(new QueuedTask(task, task.getRank(), addedCount++));
      notifyGateway();
    }

    private boolean hasTasks() {
      while (!tasks.isEmpty() && tasks.element().task().isObsolete()) {
        tasks.remove();
      }
      return !tasks.isEmpty();
    }

    private CallRank getNextRank() {
      return tasks.element().rank();
    }

    /** Stops at a lower priority, since another shard may have more urgent calls. */
    private List<RecoveryTask> removeTasks(int maxCount) {
      List<RecoveryTask> removedTasks = new ArrayList<>();
      int priority = hasTasks() ? getNextRank().getPriorityValue() : 0;
      while (removedTasks.size() < maxCount
          && hasTasks()
          && getNextRank().getPriorityValue() == priority) {
        removedTasks.add(tasks.remove().task());
      }
      return removedTasks;
    }

    private void notifyGateway() {
      if (waitingGateway != null && hasTasks()) {
        waitingGateway.accept(Empty.getDefaultInstance());
        waitingGateway = null;
      }
    }
  }
}
