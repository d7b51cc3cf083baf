package dev.lantern.gateway.dispatch;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.api.ApiSettings;
import dev.lantern.gateway.api.MerchantApi;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;

/**
 * The path of a request through one gateway loop: the edges' sessions, the dispatcher, admission
 * and the merchant API. Production, the warm-up and the simulator all assemble it here, so that
 * they react alike to a new view or mode. Used only on its loop.
 */
public final class RequestPipeline {
  /** What a pipeline uses of its loop. The owner of {@code shardClient} updates its view. */
  public record Context(
      Scheduler scheduler,
      Network network,
      Rpc rpc,
      Topology topology,
      Lease lease,
      ShardClient shardClient) {}

  private final OperationSubmitter submitter;
  private final AdmissionController admission;
  private final MerchantApi api;
  private final RequestDispatcher dispatcher;
  private final EdgeService edges;

  /** {@code maxRequestCount} bounds the admitted, the held and the forwarded requests each. */
  public RequestPipeline(
      Context context,
      ApiSettings settings,
      OperationSubmitter submitter,
      int maxRequestCount,
      RequestDispatcher.Host host) {
    Scheduler scheduler = context.scheduler();
    Topology topology = context.topology();
    Address address = context.network().getLocalAddress();
    PaymentQueries queries = new PaymentQueries(context.shardClient(), topology);
    this.submitter = submitter;
    admission =
        new AdmissionController(
            scheduler,
            settings.paymentShardCount(),
            maxRequestCount,
            context.shardClient()::getQueueDelayNanos);
    api = new MerchantApi(scheduler, settings, submitter, queries, admission);
    RequestForwarder forwarder =
        new RequestForwarder(
            scheduler,
            context.rpc(),
            topology,
            address,
            new CardCipher(settings.cardKeys()),
            maxRequestCount);
    dispatcher =
        new RequestDispatcher(
            scheduler,
            topology.getNode(address.node()).location(),
            context.lease(),
            api,
            forwarder,
            admission,
            maxRequestCount,
            host);
    edges =
        new EdgeService(
            scheduler, context.network(), new GatewayEdgeHost(dispatcher, admission, queries));
  }

  public AdmissionController getAdmission() {
    return admission;
  }

  public int getEdgeCreditCount() {
    return edges.getCreditCount();
  }

  public MerchantApi getApi() {
    return api;
  }

  /** Returns the handler of requests that arrive without an edge. */
  public RequestDispatcher getDispatcher() {
    return dispatcher;
  }

  public void updateView(ClusterView view) {
    api.updateView(view);
    dispatcher.updateEpoch(view.getEpoch());
    edges.updateView(view);
  }

  public void updateMode(GatewayMode mode) {
    dispatcher.updateMode(mode);
    edges.publishStatus();
    if (mode == GatewayMode.STANDBY) {
      admission.refuseWaitingRequests();
      submitter.abandonWaitingAttempts();
    } else if (mode == GatewayMode.SERVING) {
      admission.expectTakeoverBacklog();
    }
  }
}
