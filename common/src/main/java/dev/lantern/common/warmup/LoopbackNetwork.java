package dev.lantern.common.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A network without sockets: every message is encoded, decoded and returned to its sender. */
final class LoopbackNetwork implements Network {
  private final Address localAddress;
  private final Executor loop;
  private final Map<Class<?>, Consumer<ByteString>> receiversByType = new HashMap<>();

  LoopbackNetwork(Address localAddress, Executor loop) {
    this.localAddress = localAddress;
    this.loop = loop;
  }

  @Override
  public Address getLocalAddress() {
    return localAddress;
  }

  @Override
  public void send(Address destination, Message message) {
    Consumer<ByteString> receiver = Objects.requireNonNull(receiversByType.get(message.getClass()));
    ByteString bytes = message.toByteString();
    loop.execute(() -> receiver.accept(bytes));
  }

  @Override
  public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
    receiversByType.put(
        prototype.getClass(),
        bytes -> handler.accept(localAddress, MessageTypes.parseMessage(prototype, bytes)));
  }
}
