package dev.lantern.common.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.health.LoopDelay;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.proto.RpcResponse;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests and responses for one event loop. Each loop has exactly one instance. */
public final class Rpc {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final int MAX_DEFERRED_REQUEST_COUNT = 10_000;

  private final Scheduler scheduler;
  private final Network network;
  private final Long2ObjectHashMap<BiConsumer<ByteString, Consumer<Message>>> handlers =
      new Long2ObjectHashMap<>();
  private final SequenceMap<Call<?>> openCalls = new SequenceMap<>();
  private final Map<Integer, ArrayDeque<Runnable>> deferredRequestsByScope = new HashMap<>();
  private final LoopDelay loopDelay;
  private long nextCallId;

  public Rpc(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
    this.loopDelay = new LoopDelay(scheduler);
    // A random first id keeps responses to an earlier incarnation from matching new calls.
    this.nextCallId = scheduler.getRandom().nextLong();
    network.register(RpcRequest.getDefaultInstance(), this::handleRequest);
    network.register(RpcResponse.getDefaultInstance(), this::handleResponse);
  }

  public Address getLocalAddress() {
    return network.getLocalAddress();
  }

  /** Serves requests of the type of {@code prototype} that are sent with {@link #call}. */
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    registerHandler(0, prototype, handler);
  }

  /** Serves requests in {@code scope} until the returned handle is cancelled. */
  public <M extends Message> Cancellable registerHandler(
      int scope, M prototype, RequestHandler<M> handler) {
    long key = getHandlerKey(scope, MessageTypes.getTypeId(prototype));
    if (handlers.containsKey(key)) {
      throw new IllegalStateException(
          "scope=" + scope + " already has a handler for " + prototype.getClass().getName());
    }
    handlers.put(
        key,
        (payload, responder) -> {
          M request = parsePayload(prototype, payload);
          if (request != null) {
            handler.handleRequest(request, responder);
          }
        });
    return () -> handlers.remove(key);
  }

  /**
   * Keeps the requests in {@code scope} that have no handler yet, and delivers them when the
   * returned handle is cancelled. To their senders this is a delay in the network, in place of a
   * loss.
   */
  public Cancellable deferRequests(int scope) {
    ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
    deferredRequestsByScope.put(scope, deliveries);
    return () -> {
      deferredRequestsByScope.remove(scope, deliveries);
      deliveries.forEach(scheduler::execute);
      deliveries.clear();
    };
  }

  /** Sends {@code request} once. Exactly one of {@code onResponse} and {@code onTimeout} runs. */
  public <R extends Message> void call(
      Address destination,
      Message request,
      R responsePrototype,
      long timeoutNanos,
      Consumer<R> onResponse,
      Runnable onTimeout) {
    Call<R> call = openCall(0, request, responsePrototype, onResponse);
    call.timeout =
        scheduler.schedule(
            timeoutNanos,
            () -> {
              call.cancel();
              onTimeout.run();
            });
    call.sendTo(destination);
  }

  /** Creates an unsent call for a caller that has its own retry and timeout policy. */
  public <R extends Message> Call<R> openCall(
      int scope, Message request, R responsePrototype, Consumer<R> onResponse) {
    RpcRequest envelope =
        RpcRequest.newBuilder()
            .setId(nextCallId++)
            .setScope(scope)
            .setTypeId(MessageTypes.getTypeId(request))
            .setPayload(request.toByteString())
            .build();
    Call<R> call = new Call<>(envelope, responsePrototype, onResponse);
    openCalls.add(envelope.getId(), call);
    return call;
  }

  /**
   * Returns {@code responder} without the caller's {@link Call#limitResponse}, for a response that
   * a retransmission would not get again.
   */
  public static Consumer<Message> removeResponseLimit(Consumer<Message> responder) {
    return responder instanceof Responder limited
        ? new Responder(limited.rpc(), limited.caller(), limited.id(), 0)
        : responder;
  }

  private static long getHandlerKey(int scope, int typeId) {
    return (long) scope << Integer.SIZE | Integer.toUnsignedLong(typeId);
  }

  private void handleRequest(Address source, RpcRequest request) {
    var handler = handlers.get(getHandlerKey(request.getScope(), request.getTypeId()));
    if (handler == null) {
      ArrayDeque<Runnable> deliveries = deferredRequestsByScope.get(request.getScope());
      if (deliveries != null && deliveries.size() < MAX_DEFERRED_REQUEST_COUNT) {
        deliveries.add(() -> handleRequest(source, request));
      }
      return;
    }
    if (request.getScope() != 0) {
      loopDelay.recordWork();
    }
    handler.accept(
        request.getPayload(),
        new Responder(this, source, request.getId(), request.getMaxResponseBytes()));
  }

  private void handleResponse(Address unusedSource, RpcResponse response) {
    Call<?> call = openCalls.get(response.getId());
    if (call == null) {
      return;
    }
    if (response.getWithheldBytes() > 0) {
      call.onWithheld.accept(response.getWithheldBytes());
    } else {
      call.queueDelayNanos = TimeUnit.MICROSECONDS.toNanos(response.getQueueDelayMicros());
      call.complete(response.getPayload());
    }
  }

  /** A malformed payload is the sender's defect, so it counts as a lost message. */
  private static <M extends Message> @Nullable M parsePayload(M prototype, ByteString payload) {
    try {
      return MessageTypes.parseMessage(prototype, payload);
    } catch (UncheckedIOException e) {
      LOG.error("Dropped a malformed peer message: cause={}", e.getMessage());
      return null;
    }
  }

  private record Responder(Rpc rpc, Address caller, long id, int maxBytes)
      implements Consumer<Message> {
    @Override
    public void accept(Message message) {
      RpcResponse.Builder response = RpcResponse.newBuilder().setId(id);
      if (maxBytes > 0 && message.getSerializedSize() > maxBytes) {
        response.setWithheldBytes(message.getSerializedSize());
      } else {
        response.setPayload(message.toByteString());
      }
      long delayMicros = TimeUnit.NANOSECONDS.toMicros(rpc.loopDelay.getDelayNanos());
      response.setQueueDelayMicros((int) Math.min(delayMicros, Integer.MAX_VALUE));
      rpc.network.send(caller, response.build());
    }
  }

  /** A request that accepts the first response to any of its transmissions. */
  public final class Call<R extends Message> implements Cancellable {
    private final R responsePrototype;
    private final Consumer<R> onResponse;
    private RpcRequest envelope;
    private IntConsumer onWithheld = _ -> {};
    private Cancellable timeout = () -> {};
    private long queueDelayNanos;

    private Call(RpcRequest envelope, R responsePrototype, Consumer<R> onResponse) {
      this.envelope = envelope;
      this.responsePrototype = responsePrototype;
      this.onResponse = onResponse;
    }

    /**
     * Makes the server answer later transmissions with only the size of a response above {@code
     * maxBytes}. That size goes to {@code onWithheld}, and the call stays open.
     */
    public void limitResponse(int maxBytes, IntConsumer onWithheld) {
      this.envelope = envelope.toBuilder().setMaxResponseBytes(maxBytes).build();
      this.onWithheld = onWithheld;
    }

    /** Returns the queue delay that the server of a scoped request reported with its response. */
    public long getQueueDelayNanos() {
      return queueDelayNanos;
    }

    /** Transmits the request. A loop that has no handler for it does not respond. */
    public void sendTo(Address destination) {
      network.send(destination, envelope);
    }

    @Override
    public void cancel() {
      openCalls.remove(envelope.getId());
    }

    private void complete(ByteString payload) {
      R response = parsePayload(responsePrototype, payload);
      if (response != null) {
        cancel();
        timeout.cancel();
        onResponse.accept(response);
      }
    }
  }
}
