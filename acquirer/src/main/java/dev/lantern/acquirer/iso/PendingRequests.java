package dev.lantern.acquirer.iso;

import dev.lantern.acquirer.iso.dialect.MessageDefinition;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls of one link that await a response, by the fields on which the dialect matches. */
final class PendingRequests {
  record Request(long callId, MessageDefinition definition, long reference) {}

  /** A response has the same key as its request. */
  record Key(int responseType, String fields) {}

  private final Map<Key, Request> requestsByKey = new HashMap<>();
  private final Map<Long, Key> keysByCallId = new HashMap<>();

  /**
   * Adds a call. An operation replaces an earlier transmission of itself that has the same key.
   *
   * @throws IllegalArgumentException if its response could be taken for that of another call
   */
  void addRequest(
      long callId, MessageDefinition definition, AcquirerCall call, IsoMessage message) {
    Key key = new Key(definition.getResponseType(), definition.getMatchKey(message));
    Request request = new Request(callId, definition, AcquirerLink.getReference(call));
    if (requestsByKey.put(key, request) instanceof Request earlier) {
      if (!earlier.definition().equals(definition) || !definition.getKind().isOperation()) {
        requestsByKey.put(key, earlier);
        throw new IllegalArgumentException("An unanswered call has the same fields under match");
      }
      keysByCallId.remove(earlier.callId());
    }
    keysByCallId.put(callId, key);
  }

  /** Returns the call that {@code response} answers, which is one of {@code candidates}. */
  @Nullable Request findRequest(IsoMessage response, List<MessageDefinition> candidates) {
    for (MessageDefinition definition : candidates) {
      Request request =
          requestsByKey.get(new Key(response.getType(), definition.getMatchKey(response)));
      if (request != null && request.definition().mayBeAnsweredBy(response)) {
        return request;
      }
    }
    return null;
  }

  void removeRequest(long callId) {
    if (keysByCallId.remove(callId) instanceof Key key) {
      requestsByKey.remove(key);
    }
  }
}
