package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An exception in a message handler would halt the node. */
final class MalformedRpcTest {
  private static final Address SERVER = new Address("store", 1);
  private static final StringValue TEXT = StringValue.getDefaultInstance();
  private static final BytesValue INVALID_TEXT =
      BytesValue.of(ByteString.copyFrom(new byte[] {-1}));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess client = world.startProcess("gateway");
  private final SimulatedProcess server = world.startProcess(SERVER.node());
  private final Rpc serverRpc = new Rpc(server, server.getNetwork(1));
  private final List<String> events = new ArrayList<>();

  @Test
  void dropsAMalformedRequest() {
    serverRpc.registerHandler(TEXT, (request, _) -> events.add(request.getValue()));
    RpcRequest.Builder request = RpcRequest.newBuilder().setTypeId(MessageTypes.getTypeId(TEXT));

    client.getNetwork(1).send(SERVER, request.setPayload(INVALID_TEXT.toByteString()).build());
    client
        .getNetwork(1)
        .send(SERVER, request.setPayload(StringValue.of("valid").toByteString()).build());
    world.runFor(SECONDS.toNanos(1));

    assertThat(events).containsExactly("valid");
  }

  @Test
  void timesOutAfterAMalformedResponse() {
    serverRpc.registerHandler(TEXT, (_, responder) -> responder.accept(INVALID_TEXT));

    new Rpc(client, client.getNetwork(1))
        .call(
            SERVER,
            TEXT,
            TEXT,
            SECONDS.toNanos(1),
            _ -> events.add("response"),
            () -> events.add("timeout"));
    world.runFor(SECONDS.toNanos(2));

    assertThat(events).containsExactly("timeout");
  }
}
