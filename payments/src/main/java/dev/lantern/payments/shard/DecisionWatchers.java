package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.proto.WatchOperationResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Answers each {@link WatchOperation} of one term when its operation is no longer pending. The
 * answer only prompts a retry, so it needs no confirmation of leadership.
 */
final class DecisionWatchers {
  /** A watch is retransmitted, so the newest few cover every watcher sooner or later. */
  private static final int MAX_WATCHERS_PER_OPERATION = 4;

  private final OperationTable operations;
  private final Map<Long, Deque<Consumer<Message>>> respondersByReference = new LinkedHashMap<>();

  DecisionWatchers(OperationTable operations) {
    this.operations = operations;
  }

  void handleWatch(WatchOperation watch, Consumer<Message> responder) {
    Deque<Consumer<Message>> responders =
        respondersByReference.computeIfAbsent(watch.getReference(), _ -> new ArrayDeque<>(1));
    if (responders.size() == MAX_WATCHERS_PER_OPERATION) {
      responders.removeFirst();
    }
    responders.add(responder);
    notifyIfDecided(watch.getReference());
  }

  void notifyIfDecided(long reference) {
    if (!respondersByReference.isEmpty()
        && respondersByReference.get(reference) instanceof Deque<Consumer<Message>> responders
        && !isPending(reference)) {
      respondersByReference.remove(reference);
      responders.forEach(
          responder -> responder.accept(WatchOperationResponse.getDefaultInstance()));
    }
  }

  /** Finds the decisions that were the side effect of another operation's command. */
  void sweepWatchers() {
    List.copyOf(respondersByReference.keySet()).forEach(this::notifyIfDecided);
  }

  private boolean isPending(long reference) {
    return operations.findOpenOperation(reference) != null
        || operations.getDeferredOperations().findOperation(reference) != null;
  }
}
