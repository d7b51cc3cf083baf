package dev.lantern.gateway.dispatch;

import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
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
  public long getBacklogNanos() {
    return admission.getBacklogNanos();
  }

  @Override
  public long getIntentLatencyNanos() {
    return admission.getIntentLatencyNanos();
  }

  @Override
  public void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    dispatcher.handleEdgeRequest(request, responder);
  }

  @Override
  public void watchOperation(long reference, Runnable onOver) {
    queries.watchOperation(reference, onOver);
  }
}
