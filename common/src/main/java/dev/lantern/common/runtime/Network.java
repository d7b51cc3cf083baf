package dev.lantern.common.runtime;

import com.google.protobuf.Message;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * One event loop's access to authenticated one-way messaging. Used only on that loop's thread.
 *
 * <p>Messages may be lost, delayed, duplicated or reordered; on a healthy link they arrive once and
 * in order. A message is never delivered from within {@link #send}.
 */
public interface Network {
  /** Returns the address that receivers see as the source of this loop's messages. */
  Address getLocalAddress();

  /** Queues {@code message} without blocking, or drops it if the link is down or saturated. */
  void send(Address destination, Message message);

  /** Sets the only handler, called with (source, message), for the type of {@code prototype}. */
  <M extends Message> void register(M prototype, BiConsumer<Address, M> handler);

  /**
   * Makes every loop of this node stop sending to peers whose release predates {@code
   * formatVersion}. Such a peer gets no view, lease or journal entry, and so does nothing. A
   * network on which all nodes run one release has no such peer.
   */
  default void requirePeerFormat(int formatVersion) {}

  /** Describes why the last authenticated connection of {@code node} was refused, if it was. */
  default Optional<String> findRejection(String node) {
    return Optional.empty();
  }
}
