package dev.lantern.common.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.lantern.common.OperationException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address, written {@code host:port}, or {@code [address]:port} for IPv6. */
public record Endpoint(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

  public Endpoint {
    ConfigurationChecks.requireRange("port", port, 1, 65_535);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Endpoint parseEndpoint(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected host:port, got '" + text + "'");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return new Endpoint(host, Integer.parseInt(matcher.group(3)));
  }

  /** Resolves the host, which blocks unless it is an IP address. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /** Returns the URI of {@code path} at this address, for the JDK's HTTP client. */
  public URI toHttpsUri(String path) {
    URI uri = URI.create("https://" + this + path);
    if (uri.getHost() == null) {
      throw new OperationException(
          "host=" + host + " is not valid in a URL: use only letters, digits, hyphens and dots");
    }
    return uri;
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
