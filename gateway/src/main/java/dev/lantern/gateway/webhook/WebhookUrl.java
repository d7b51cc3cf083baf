package dev.lantern.gateway.webhook;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint's URL, parsed once for both the address policy and the client, so that they cannot
 * disagree about its host.
 *
 * @param port -1 for the scheme's default
 * @param authorization the header's value for the URL's credentials, if it has any
 */
record WebhookUrl(
    String scheme, String host, int port, String target, @Nullable String authorization) {
  private static final int MAX_PORT = 65_535;

  /** Throws an {@link IllegalArgumentException} whose message is the reason for a merchant. */
  static WebhookUrl parseUrl(String text) {
    URI uri;
    try {
      // Unicode normalization for the ASCII form can make a valid URL invalid.
      uri = URI.create(URI.create(text).toASCIIString());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("it is not a valid URL", e);
    }
    String authority = uri.getRawAuthority();
    if (uri.getScheme() == null || authority == null) {
      throw new IllegalArgumentException("it must start with https:// and a host");
    }
    int hostIndex = authority.lastIndexOf('@') + 1;
    // URI finds no host in a name with an underscore, which DNS allows.
    URI server = URI.create("//" + authority.substring(hostIndex).replace('_', 'x') + "/");
    if (server.getHost() == null || server.getPort() > MAX_PORT) {
      throw new IllegalArgumentException(
          "it must have an ASCII host (xn-- for other scripts), and a valid port if any");
    }
    String path = uri.getRawPath().isEmpty() ? "/" : uri.getRawPath();
    return new WebhookUrl(
        uri.getScheme(),
        authority.substring(hostIndex, hostIndex + server.getHost().length()),
        server.getPort(),
        uri.getRawQuery() == null ? path : path + "?" + uri.getRawQuery(),
        hostIndex > 1 ? encodeCredentials(authority.substring(0, hostIndex - 1)) : null);
  }

  boolean isSecure() {
    return scheme.equalsIgnoreCase("https");
  }

  String getHostHeader() {
    return port < 0 ? host : host + ":" + port;
  }

  /** Basic authentication (RFC 7617). In ISO 8859-1 each escape stays the byte that it names. */
  private static String encodeCredentials(String userInfo) {
    String pair = userInfo.contains(":") ? userInfo : userInfo + ":";
    String decoded = URLDecoder.decode(pair.replace("+", "%2B"), StandardCharsets.ISO_8859_1);
    return "Basic "
        + Base64.getEncoder().encodeToString(decoded.getBytes(StandardCharsets.ISO_8859_1));
  }
}
