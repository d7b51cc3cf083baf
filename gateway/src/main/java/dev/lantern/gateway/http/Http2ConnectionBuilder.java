package dev.lantern.gateway.http;

import dev.lantern.gateway.request.MerchantResponse;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;

/** Sets up Netty's HTTP/2 layer for a merchant, with its limits on floods of cheap frames. */
final class Http2ConnectionBuilder
    extends AbstractHttp2ConnectionHandlerBuilder<Http2MerchantConnection, Http2ConnectionBuilder> {
  /** A reset frees a stream whose request is still being served (CVE-2023-44487). */
  static final int MAX_RESETS_PER_PERIOD = 2 * HttpLimits.MAX_STREAMS_PER_CONNECTION;

  static final int FLOOD_PERIOD_SECONDS = 30;

  /**
   * Netty ends the whole connection for a header block a quarter above this. {@link
   * Http2MerchantConnection} enforces the lower limit of the API, which refuses only the request.
   */
  static final int MAX_DECODED_HEADER_BYTES = 256 * 1024;

  private final ConnectionGroup group;
  private final BufferBudget budget;
  private final ReadScheduler.ConnectionReader reader;

  Http2ConnectionBuilder(
      ConnectionGroup group, BufferBudget budget, ReadScheduler.ConnectionReader reader) {
    this.group = group;
    this.budget = budget;
    this.reader = reader;
  }

  Http2MerchantConnection createConnection() {
    Http2Connection connection = new DefaultHttp2Connection(true);
    // The default distributor maintains a priority tree, which costs time for every stream.
    connection
        .remote()
        .flowController(
            new DefaultHttp2RemoteFlowController(
                connection, new UniformStreamByteDistributor(connection)));
    connection(connection);
    initialSettings(
        new Http2Settings()
            .maxConcurrentStreams(HttpLimits.MAX_STREAMS_PER_CONNECTION)
            .maxHeaderListSize(MAX_DECODED_HEADER_BYTES)
            .initialWindowSize(4 * HttpLimits.MAX_BODY_BYTES));
    // Netty applies the stream limit only once the client acknowledges it, which it need not do.
    connection.remote().maxActiveStreams(HttpLimits.MAX_STREAMS_PER_CONNECTION);
    // Values that never repeat would only evict useful entries from the HPACK table.
    headerSensitivityDetector((name, _) ->
        MerchantResponse.REQUEST_ID.contentEquals(name)
            || MerchantResponse.IDEMPOTENCY_KEY.contentEquals(name)
            || MerchantResponse.SERVER_TIMING.contentEquals(name));
    // A client's limit on response headers is advisory, and must not lose a payment's result.
    encoderIgnoreMaxHeaderListSize(true);
    validateRequiredPseudoHeaders(true);
    decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_PERIOD, FLOOD_PERIOD_SECONDS);
    encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_PERIOD, FLOOD_PERIOD_SECONDS);
    gracefulShutdownTimeoutMillis(-1);
    return build();
  }

  @Override
  protected Http2MerchantConnection build(
      Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
    return new Http2MerchantConnection(decoder, encoder, settings, group, budget, reader);
  }
}
