package dev.lantern.gateway.edge;

import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.dispatch.RequestDispatcher;
import dev.lantern.gateway.http.MerchantRequest;
import dev.lantern.gateway.http.MerchantResponse;
import dev.lantern.payments.client.PaymentQueries;
import java.util.function.Consumer;

/** Connects an {@link EdgeService} to the request path of its gateway loop. */
public record GatewayEdgeHost(
    RequestDispatcher dispatcher, AdmissionController admission, PaymentQueries queries)
    implements EdgeService.Host {
  @Override
  public boolean isServing() {
    return dispatcher.isServing();
  }

  @Override
  public int getQueuedCount() {
    return admission.getWaitingRequestCount();
  }

  @Override
  public void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    admission.getRateLimiter().recordEdgeRequest();
    dispatcher.handleEdgeRequest(request, responder);
  }

  @Override
  public void watchOperation(long reference, Runnable onOver) {
    queries.watchOperation(reference, onOver);
  }
}
