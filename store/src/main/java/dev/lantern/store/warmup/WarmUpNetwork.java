package dev.lantern.store.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Connects the nodes of a {@link WarmUpCluster} to each other, on one loop and without sockets. */
final class WarmUpNetwork {
  /** Between locations. Over a shorter distance, a leader would not pace its rounds. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(7);

  private record Port(String node, Class<?> messageType) {}

  private final Scheduler scheduler;
  private final Topology topology;
  private final Map<Port, BiConsumer<Address, ByteString>> receivers = new HashMap<>();
  private @Nullable String cutNode;

  WarmUpNetwork(Scheduler scheduler, Topology topology) {
    this.scheduler = scheduler;
    this.topology = topology;
  }

  Network connectNode(String node) {
    Address localAddress = new Address(node, 1);
    return new Network() {
      @Override
      public Address getLocalAddress() {
        return localAddress;
      }

      @Override
      public void send(Address destination, Message message) {
        BiConsumer<Address, ByteString> receiver =
            receivers.get(new Port(destination.node(), message.getClass()));
        if (receiver != null && !node.equals(cutNode) && !destination.node().equals(cutNode)) {
          ByteString bytes = message.toByteString();
          scheduleDelivery(node, destination.node(), () -> receiver.accept(localAddress, bytes));
        }
      }

      @Override
      public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
        receivers.put(
            new Port(node, prototype.getClass()),
            (source, bytes) -> handler.accept(source, MessageTypes.parseMessage(prototype, bytes)));
      }
    };
  }

  /** Drops the later messages from and to {@code node}, in place of any node that was cut off. */
  void setCutNode(@Nullable String node) {
    cutNode = node;
  }

  /** Drops every later message. */
  void disconnectNodes() {
    receivers.clear();
  }

  private void scheduleDelivery(String source, String destination, Runnable delivery) {
    if (topology.getNode(source).location() == topology.getNode(destination).location()) {
      scheduler.execute(delivery);
    } else {
      scheduler.schedule(DELAY_NANOS, delivery);
    }
  }
}
