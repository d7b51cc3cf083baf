package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a browser gets without a key: the card field's files, and the answer to a CORS preflight.
 */
final class BrowserFiles {
  private static final String PATH_PREFIX = "/js/v1/";
  private static final String SCRIPT_TYPE = "text/javascript";

  /** The frame runs only its own script, and can send the card only to its own origin. */
  private static final String CONTENT_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'";

  private record StaticFile(String contentType, ByteString content) {}

  private static final Map<String, StaticFile> FILES_BY_PATH =
      Map.ofEntries(
          loadFile("lantern.js", SCRIPT_TYPE),
          loadFile("card.js", SCRIPT_TYPE),
          loadFile("card.css", "text/css"),
          loadFile("card.html", "text/html"));

  private BrowserFiles() {}

  /** Returns null for a request that needs a key. */
  static @Nullable MerchantResponse findResponse(MerchantRequest.Head head) {
    if (head.method().equals("OPTIONS")) {
      return allowAnyOrigin(new MerchantResponse(200, new byte[] {'{', '}'}))
          .addHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
          .addHeader(
              HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
              "Authorization, Content-Type, Idempotency-Key, Prefer, Stripe-Version")
          .addHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "7200");
    }
    StaticFile file =
        head.target().startsWith(PATH_PREFIX) && head.method().equals("GET")
            ? FILES_BY_PATH.get(head.getPath())
            : null;
    return file == null
        ? null
        : new MerchantResponse(200, file.content().toByteArray(), new ArrayList<>())
            .addHeader(HttpHeaderNames.CONTENT_TYPE, file.contentType() + "; charset=utf-8")
            .addHeader(HttpHeaderNames.CACHE_CONTROL, "public, max-age=300")
            .addHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
            .addHeader(AsciiString.cached("x-content-type-options"), "nosniff");
  }

  /**
   * Only responses to a publishable key get this, so no page can come to depend on a secret key.
   */
  static MerchantResponse allowAnyOrigin(MerchantResponse response) {
    return response.addHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
  }

  private static Map.Entry<String, StaticFile> loadFile(String name, String contentType) {
    try (InputStream input = BrowserFiles.class.getResourceAsStream("browser/" + name)) {
      return Map.entry(
          PATH_PREFIX + name,
          new StaticFile(contentType, ByteString.readFrom(Objects.requireNonNull(input, name))));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the resource name=" + name, e);
    }
  }
}
