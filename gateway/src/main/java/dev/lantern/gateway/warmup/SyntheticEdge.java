package dev.lantern.gateway.warmup;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.edge.EdgeDispatcher;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import java.util.function.Consumer;

/**
 * Passes every other request of the warm-up through an edge and its session, on the warm-up's own
 * network, because that is the path on which a takeover's load arrives.
 */
final class SyntheticEdge implements MerchantHandler, EdgeDispatcher.Host {
  private static final int MAX_REQUEST_COUNT = 4_096;

  private final MerchantHandler gateway;
  private final EdgeDispatcher edge;
  private int requestCount;

  SyntheticEdge(NodeLoop loop, Topology topology, MerchantHandler gateway) {
    this.gateway = gateway;
    edge = new EdgeDispatcher(loop, loop.getNetwork(), topology, MAX_REQUEST_COUNT, this);
  }

  @Override
  public void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    (requestCount++ % 2 == 0 ? edge : gateway).handleRequest(request, responder);
  }

  @Override
  public MerchantResponse createRefusal(int status, String message) {
    return gateway.createRefusal(status, message);
  }

  @Override
  public boolean isStopping() {
    return false;
  }

  @Override
  public void closeConnections() {
    // The warm-up's only gateway is never cut off.
  }

  @Override
  public void recordResponse(MerchantResponse response) {
    // The client counts the responses.
  }
}
