package dev.lantern.gateway.request;

import java.util.function.Consumer;

/** The application behind the connections of one event loop. Called only on that loop. */
public interface MerchantHandler {
  /** Handles {@code request} and calls {@code responder} exactly once, on the same loop. */
  void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder);

  /** Handles the last request of a connection that was idle when it was retired. */
  default void handleLastRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    handleRequest(request, responder);
  }

  /** Returns the response to a request that the server refuses before it is complete. */
  MerchantResponse createRefusal(int status, String message);
}
