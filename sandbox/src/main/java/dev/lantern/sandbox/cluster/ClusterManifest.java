package dev.lantern.sandbox.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: what a client or a test needs to know about a sandbox.
 *
 * @param url the load balancer in front of the edges
 * @param edgeUrls the edges themselves, as DNS would list them
 * @param standIns the processes that are not part of the product
 */
public record ClusterManifest(
    String url,
    List<String> edgeUrls,
    String caCertificate,
    String merchantsFile,
    Map<String, Site> sites,
    List<ProcessEntry> nodes,
    List<ProcessEntry> standIns) {

  /**
   * The merchant API of one site.
   *
   * @param url the site's load balancer
   */
  public record Site(String url, List<String> gatewayUrls) {}

  /**
   * One process.
   *
   * @param role the command that runs it
   * @param site {@code a}, {@code b} or {@code third}; null for a stand-in
   * @param pid of its last start, or 0 if it was never started
   */
  public record ProcessEntry(
      String name,
      String role,
      @Nullable String site,
      long pid,
      @Nullable String dataDirectory,
      @Nullable String adminUrl) {}
}
