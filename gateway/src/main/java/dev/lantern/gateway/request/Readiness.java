package dev.lantern.gateway.request;

import java.nio.charset.StandardCharsets;

/** {@code GET /ready}, by which a load balancer chooses among gateways or edges. */
public final class Readiness {
  private static final byte[] READY_BODY = "{\"ready\":true}".getBytes(StandardCharsets.UTF_8);

  private Readiness() {}

  public static boolean isCheck(MerchantRequest request) {
    return request.getHead().getPath().equals("/ready");
  }

  public static MerchantResponse createResponse(boolean isReady) {
    return isReady
        ? new MerchantResponse(200, READY_BODY)
        : RefusalReason.NOT_ACTIVE.createResponse();
  }
}
