package dev.lantern.simulation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.proto.RpcResponse;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ShardMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds, from the messages alone, the journal entry that holds the intent of a granted reference.
 */
final class IntentLocator {
  private static final int BEGIN_INTENT_TYPE_ID =
      MessageTypes.getTypeId(BeginIntent.getDefaultInstance());

  private record Attempt(int shard, long id) {}

  private record Stream(int shard, long term) {}

  private final Map<Long, Attempt> attemptsByRequestId = new HashMap<>();
  private final Map<Long, Attempt> attemptsByReference = new HashMap<>();
  private final Map<Attempt, Set<LogPosition>> positionsByAttempt = new HashMap<>();
  private final Map<Stream, Set<Long>> parsedIndexes = new HashMap<>();

  void observeMessage(Message message) {
    try {
      switch (message) {
        case RpcRequest request when request.getTypeId() == BEGIN_INTENT_TYPE_ID -> {
          long attemptId =
              BeginIntent.parseFrom(request.getPayload()).getOperation().getAttemptId();
          attemptsByRequestId.put(request.getId(), new Attempt(request.getScope(), attemptId));
        }
        case RpcResponse response -> observeResponse(response);
        case ShardMessage shardMessage when shardMessage.getShard() != Topology.SYSTEM_SHARD ->
            observeEntries(shardMessage);
        default -> {}
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns where leaders have appended the intent of {@code reference}, or nothing if it was never
   * granted. Of several positions, only one is committed.
   */
  Optional<Set<LogPosition>> findPositions(long reference) {
    return Optional.ofNullable(attemptsByReference.get(reference))
        .map(attempt -> positionsByAttempt.getOrDefault(attempt, Set.of()));
  }

  private void observeResponse(RpcResponse response) throws InvalidProtocolBufferException {
    Attempt attempt = attemptsByRequestId.get(response.getId());
    if (attempt != null) {
      BeginIntentResponse result = BeginIntentResponse.parseFrom(response.getPayload());
      if (result.hasGrant()) {
        attemptsByReference.put(result.getGrant().getReference(), attempt);
      }
    }
  }

  private void observeEntries(ShardMessage message) throws InvalidProtocolBufferException {
    EntryRange range = message.getAppend().getRange();
    long index = range.getPrevious().getIndex();
    for (ByteString encoded : range.getEntriesList()) {
      Stream stream = new Stream(message.getShard(), message.getTerm());
      if (!parsedIndexes.computeIfAbsent(stream, _ -> new HashSet<>()).add(++index)) {
        continue;
      }
      Entry entry = Entry.parseFrom(encoded);
      for (ByteString bytes : entry.getCommandsList()) {
        ShardCommand command = ShardCommand.parseFrom(bytes);
        if (command.hasIntent()) {
          long attemptId = command.getIntent().getRequest().getAttemptId();
          positionsByAttempt
              .computeIfAbsent(new Attempt(message.getShard(), attemptId), _ -> new HashSet<>())
              .add(LogPosition.newBuilder().setIndex(index).setTerm(entry.getTerm()).build());
        }
      }
    }
  }
}
