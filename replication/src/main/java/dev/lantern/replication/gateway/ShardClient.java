package dev.lantern.replication.gateway;

import com.google.protobuf.Message;
import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to shard leaders, in either site, from one event loop.
 *
 * <p>A request is retransmitted when the leader changes and, with backoff, while there is no
 * response, so its handler must be idempotent.
 *
 * <p>A merchant's large request or response waits for its turn in a {@link TransferQueue}. The
 * leader first reports only the size of a large response, and is then asked again. Payments share
 * the connection, which drops messages when it is full.
 */
public final class ShardClient {
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Stands for the merchant of a request whose sender bounds its own traffic. */
  public static final int NO_MERCHANT = 0;

  /** Any ordinary payment's messages. The limit on a loop's open requests bounds these. */
  private static final int MAX_SMALL_MESSAGE_BYTES = 4 << 10;

  /** A quarter of the buffer of a store loop's connection, which a gateway's loops share. */
  private static final int MAX_GATEWAY_TRANSFER_BYTES = 4 << 20;

  /** The sender of a request. At most one of its handlers runs, once. */
  public interface Caller {
    /** Takes a response of the type of the call's prototype. */
    void handleResponse(Message response);

    /** The timeout has a resolution of 50 ms, and leaves the result unknown. */
    void handleTimeout();

    /** Returns the merchant whose share the request's and the response's bytes count against. */
    default int getMerchant() {
      return NO_MERCHANT;
    }

    /**
     * Called before the request is retransmitted to a new leader. Returns true if the caller has
     * made another call in its place, and then neither handler runs for this one.
     */
    default boolean tryReplaceRequest() {
      return false;
    }

    /**
     * Returns whether a transmitted request stays open past its timeout. Called every 50 ms from
     * then on, unless the witnesses list this gateway as cut off from its stores.
     */
    default boolean tryExtendTimeout() {
      return false;
    }
  }

  private final Scheduler scheduler;
  private final Rpc rpc;
  private final Topology topology;
  private final SequenceMap<OpenRequest> openRequests = new SequenceMap<>();
  private final @Nullable Address[] leaderAddresses;
  private final long[] leaderTerms;
  private final long[] lastResponseNanosByShard;
  private final long[] queueDelayNanosByShard;
  private final long[] highestAnsweredNumbersByShard;
  private final Map<Optional<Address>, TransferQueue> transfersByLeader = new HashMap<>();
  private final IntentLatencies intentLatencies;
  private long requestCount;
  private boolean isIsolated;
  private boolean hasFormat4;
  private boolean hasFormat5;
  private boolean isArchiverRunning;

  public ShardClient(Scheduler scheduler, Rpc rpc, Topology topology) {
    this.scheduler = scheduler;
    this.rpc = rpc;
    this.topology = topology;
    this.leaderAddresses = new Address[topology.getPaymentShardCount() + 1];
    this.leaderTerms = new long[leaderAddresses.length];
    this.lastResponseNanosByShard = new long[leaderAddresses.length];
    this.queueDelayNanosByShard = new long[leaderAddresses.length];
    this.highestAnsweredNumbersByShard = new long[leaderAddresses.length];
    this.intentLatencies = new IntentLatencies(leaderAddresses.length);
    scheduler.schedulePeriodically(SWEEP_PERIOD_NANOS, this::sweepRequests);
  }

  /** Adopts the leaders of {@code view}. A leader counts once it has installed its in-sync set. */
  public void updateView(ClusterView view) {
    hasFormat4 = ClusterFormat.hasFormat4(view);
    hasFormat5 = ClusterFormat.hasFormat5(view);
    isArchiverRunning = view.getIsArchiverRunning();
    isIsolated = view.getIsolatedGatewaysList().contains(rpc.getLocalAddress().node());
    for (ShardConfiguration configuration : view.getShardsList()) {
      int shard = configuration.getShard();
      if (configuration.getInstalledTerm() == configuration.getTerm()
          && configuration.getTerm() > leaderTerms[shard]) {
        leaderTerms[shard] = configuration.getTerm();
        leaderAddresses[shard] =
            topology.getShardAddress(configuration.getLeader().getNode(), shard);
      }
    }
    List<OpenRequest> misdirectedRequests =
        openRequests.values().stream()
            .filter(request -> request.sentTerm != leaderTerms[request.shard])
            .toList();
    for (OpenRequest request : misdirectedRequests) {
      if (request.caller.tryReplaceRequest()) {
        request.cancelRequest();
      } else {
        request.retryDelayNanos = FIRST_RETRY_DELAY_NANOS;
        request.transmitRequest(scheduler.getMonotonicNanos());
      }
    }
  }

  /**
   * Sends {@code request} to the leader of {@code shard}. Exactly one of {@code onResponse} and
   * {@code onTimeout} runs; the timeout has a resolution of 50 ms and leaves the result unknown.
   */
  public <R extends Message> void call(
      int shard,
      Message request,
      R responsePrototype,
      long timeoutNanos,
      Consumer<R> onResponse,
      Runnable onTimeout) {
    callForMerchant(
        NO_MERCHANT, shard, request, responsePrototype, timeoutNanos, onResponse, onTimeout);
  }

  /** The same, for a request whose size or response's size {@code merchant} determines. */
  public <R extends Message> void callForMerchant(
      int merchant,
      int shard,
      Message request,
      R responsePrototype,
      long timeoutNanos,
      Consumer<R> onResponse,
      Runnable onTimeout) {
    call(
        shard,
        request,
        responsePrototype,
        timeoutNanos,
        new Caller() {
          @Override
          @SuppressWarnings("unchecked")
          public void handleResponse(Message response) {
            onResponse.accept((R) response);
          }

          @Override
          public void handleTimeout() {
            onTimeout.run();
          }

          @Override
          public int getMerchant() {
            return merchant;
          }
        });
  }

  /** The same, without an allocation for each callback. */
  public void call(
      int shard, Message request, Message responsePrototype, long timeoutNanos, Caller caller) {
    long nowNanos = scheduler.getMonotonicNanos();
    OpenRequest openRequest =
        new OpenRequest(shard, request, responsePrototype, nowNanos + timeoutNanos, caller);
    openRequests.add(openRequest.number, openRequest);
    if (caller.getMerchant() == NO_MERCHANT) {
      openRequest.transmitRequest(nowNanos);
    } else if (request.getSerializedSize() <= MAX_SMALL_MESSAGE_BYTES) {
      openRequest.startTransfer(0, nowNanos);
    } else {
      // It goes first, because it occupies the heap. An intent that starts late would be voided.
      openRequest.awaitTransfer(request.getSerializedSize(), true, nowNanos + timeoutNanos / 2);
    }
  }

  /** Times out the open requests of {@code type} now, oldest first. Their results are unknown. */
  public void expireRequests(Class<? extends Message> type) {
    timeOutRequests(
        openRequests.values().stream().filter(request -> request.type == type).toList());
  }

  /** Returns the term of the leader to which the requests for {@code shard} go. */
  public long getLeaderTerm(int shard) {
    return leaderTerms[shard];
  }

  /** Returns the queue delay in the latest response of {@code shard}, or 0 if it had none. */
  public long getQueueDelayNanos(int shard) {
    return queueDelayNanosByShard[shard];
  }

  /** Callable from any thread. */
  public IntentLatencies getIntentLatencies() {
    return intentLatencies;
  }

  /** Returns whether every replica can apply a command of format 4. */
  public boolean hasFormat4() {
    return hasFormat4;
  }

  /** Returns whether every replica can apply a command of format 5. */
  public boolean hasFormat5() {
    return hasFormat5;
  }

  boolean isArchiverRunning() {
    return isArchiverRunning;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public int getOpenRequestCount() {
    return openRequests.size();
  }

  private void sweepRequests() {
    long nowNanos = scheduler.getMonotonicNanos();
    List<OpenRequest> expiredRequests = new ArrayList<>();
    for (OpenRequest request : openRequests.values()) {
      if (request.isExpired(nowNanos)) {
        expiredRequests.add(request);
      } else if (nowNanos - request.sentNanos >= request.retryDelayNanos
          && !isQueuedAtLeader(request, nowNanos)) {
        request.retryDelayNanos = Math.min(2 * request.retryDelayNanos, MAX_RETRY_DELAY_NANOS);
        request.transmitRequest(nowNanos);
      }
    }
    timeOutRequests(expiredRequests);
  }

  /**
   * A leader that keeps answering earlier requests, and no later one, has not lost {@code request}.
   * Retransmitting would double the load of a leader that is already behind.
   */
  private boolean isQueuedAtLeader(OpenRequest request, long nowNanos) {
    long answeredNumber = highestAnsweredNumbersByShard[request.shard];
    return answeredNumber > 0
        && answeredNumber < request.number
        && nowNanos - lastResponseNanosByShard[request.shard] < FIRST_RETRY_DELAY_NANOS;
  }

  private TransferQueue getTransferQueue(int shard) {
    return transfersByLeader.computeIfAbsent(
        Optional.ofNullable(leaderAddresses[shard]),
        _ -> {
          int workerCount =
              topology.getNodes().stream()
                  .filter(node -> node.role() == Role.GATEWAY)
                  .mapToInt(Topology.Node::workerCount)
                  .reduce(1, Math::max);
          return new TransferQueue(MAX_GATEWAY_TRANSFER_BYTES / workerCount);
        });
  }

  private void timeOutRequests(List<OpenRequest> requests) {
    // The bytes that one of them frees must not start the transfer of another.
    requests.stream().filter(request -> request.isWaiting).forEach(OpenRequest::releaseTransfer);
    for (OpenRequest request : requests) {
      request.cancelRequest();
      request.caller.handleTimeout();
    }
  }

  private final class OpenRequest implements Consumer<Message> {
    private final long number = ++requestCount;
    private final int shard;
    private final Class<?> type;
    private final long deadlineNanos;
    private final Caller caller;
    private final Rpc.Call<Message> call;
    private long retryDelayNanos = FIRST_RETRY_DELAY_NANOS;
    private long sentNanos;
    private long sentTerm;
    private TransferQueue.@Nullable Transfer transfer;
    private int maxResponseBytes;

    /** The request is not transmitted until its transfer starts. */
    private boolean isWaiting;

    private long waitDeadlineNanos;

    private OpenRequest(
        int shard, Message request, Message responsePrototype, long deadlineNanos, Caller caller) {
      this.shard = shard;
      this.type = request.getClass();
      this.deadlineNanos = deadlineNanos;
      this.caller = caller;
      this.call = rpc.openCall(shard, request, responsePrototype, this);
    }

    @Override
    public void accept(Message response) {
      openRequests.remove(number);
      lastResponseNanosByShard[shard] = scheduler.getMonotonicNanos();
      queueDelayNanosByShard[shard] = call.getQueueDelayNanos();
      highestAnsweredNumbersByShard[shard] = Math.max(highestAnsweredNumbersByShard[shard], number);
      caller.handleResponse(response);
      releaseTransfer();
    }

    private boolean isExpired(long nowNanos) {
      if (isWaiting) {
        return nowNanos - waitDeadlineNanos >= 0;
      }
      return nowNanos - deadlineNanos >= 0 && (isIsolated || !caller.tryExtendTimeout());
    }

    /** An earlier transmission, with a lower limit, can report a size that now fits. */
    private void handleWithheldResponse(int byteCount) {
      if (!isWaiting && byteCount > maxResponseBytes) {
        awaitTransfer(byteCount, false, deadlineNanos);
      }
    }

    private void awaitTransfer(int byteCount, boolean isUrgent, long startDeadlineNanos) {
      releaseTransfer();
      isWaiting = true;
      waitDeadlineNanos = startDeadlineNanos;
      transfer =
          getTransferQueue(shard)
              .addTransfer(
                  caller.getMerchant(),
                  byteCount,
                  isUrgent,
                  () -> startTransfer(byteCount, scheduler.getMonotonicNanos()));
    }

    private void startTransfer(int byteCount, long nowNanos) {
      isWaiting = false;
      maxResponseBytes = byteCount + MAX_SMALL_MESSAGE_BYTES;
      call.limitResponse(maxResponseBytes, this::handleWithheldResponse);
      transmitRequest(nowNanos);
    }

    private void releaseTransfer() {
      if (transfer instanceof TransferQueue.Transfer released) {
        transfer = null;
        released.release();
      }
    }

    private void cancelRequest() {
      openRequests.remove(number);
      call.cancel();
      releaseTransfer();
    }

    private void transmitRequest(long nowNanos) {
      sentNanos = nowNanos;
      sentTerm = leaderTerms[shard];
      Address leaderAddress = leaderAddresses[shard];
      if (leaderAddress != null && !isWaiting) {
        call.sendTo(leaderAddress);
      }
    }
  }
}
