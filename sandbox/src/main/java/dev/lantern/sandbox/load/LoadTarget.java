package dev.lantern.sandbox.load;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where a load run sends its requests.
 *
 * @param urls the equivalent addresses that merchants use
 * @param caCertificate a PEM file with the certificate to trust
 * @param merchantsFile JSON Lines with {@code id} and {@code api_key}
 * @param gatewayUrls the gateways that receive probes
 * @param sourceAddresses the local addresses of the merchants' connections; empty for the default
 */
public record LoadTarget(
    List<URI> urls,
    Path caCertificate,
    Path merchantsFile,
    List<URI> gatewayUrls,
    List<InetAddress> sourceAddresses) {
  public LoadTarget {
    urls = List.copyOf(urls);
    gatewayUrls = List.copyOf(gatewayUrls);
    sourceAddresses = List.copyOf(sourceAddresses);
    urls.forEach(LoadTarget::checkUrl);
    gatewayUrls.forEach(LoadTarget::checkUrl);
  }

  /** Returns the target of {@code profile} in the sandbox in {@code directory}. */
  public static LoadTarget readClusterDirectory(Path directory, LoadProfile profile)
      throws IOException {
    JsonNode cluster =
        JsonMapper.shared().readTree(Files.readString(directory.resolve("cluster.json")));
    List<URI> gatewayUrls = new ArrayList<>();
    for (JsonNode site : cluster.required("sites")) {
      site.required("gateway_urls").forEach(url -> gatewayUrls.add(URI.create(url.asString())));
    }
    return new LoadTarget(
        selectUrls(cluster, profile).stream().map(url -> URI.create(url.asString())).toList(),
        directory.resolve(cluster.required("ca_certificate").asString()),
        directory.resolve(cluster.required("merchants_file").asString()),
        gatewayUrls,
        List.of());
  }

  public LoadTarget withSourceAddresses(List<InetAddress> addresses) {
    return new LoadTarget(urls, caCertificate, merchantsFile, gatewayUrls, addresses);
  }

  public LoadTarget withMerchantsFile(Path file) {
    return new LoadTarget(urls, caCertificate, file, gatewayUrls, sourceAddresses);
  }

  String formatUrls() {
    return urls.stream().map(URI::toString).collect(Collectors.joining(", "));
  }

  private static List<JsonNode> selectUrls(JsonNode cluster, LoadProfile profile) {
    List<JsonNode> edges = List.copyOf(cluster.path("edge_urls").values());
    List<JsonNode> balancer = List.of(cluster.required("url"));
    if (profile.ingress == Ingress.EDGES && edges.isEmpty()) {
      throw new OperationException("--ingress=edges requires a sandbox with --edges above 0");
    }
    return switch (profile.ingress) {
      case AUTO -> profile.isPooled() && !edges.isEmpty() ? edges : balancer;
      case BALANCER -> balancer;
      case EDGES -> edges;
      case SITE_A -> List.of(cluster.requiredAt("/sites/a/url"));
      case SITE_B -> List.of(cluster.requiredAt("/sites/b/url"));
    };
  }

  private static void checkUrl(URI url) {
    if (!"https".equals(url.getScheme()) || url.getHost() == null) {
      throw new OperationException("url=" + url + " is not of the form https://HOST[:PORT]");
    }
  }
}
