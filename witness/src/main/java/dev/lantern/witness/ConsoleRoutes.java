package dev.lantern.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.money.Currencies;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The read-only operator console. A witness serves it because it outlives either site, and relays
 * the page's requests to the other nodes, so that a browser needs to reach one admin port only.
 */
final class ConsoleRoutes {
  private static final String PATH = "/console";
  private static final Duration SCRAPE_TIMEOUT = Duration.ofMillis(1200);
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(6);
  private static final List<String> SCRIPTS =
      List.of(
          "main.js",
          "dom.js",
          "source.js",
          "summary.js",
          "cluster.js",
          "acquirers.js",
          "traffic.js",
          "settlement.js",
          "payment.js");
  private static final List<String> METRIC_PREFIXES =
      List.of(
          "lantern_gateway_",
          "lantern_peer_reachable",
          "lantern_acquirer_weight_ratio",
          "lantern_acquirer_latency_seconds",
          "lantern_acquirer_error_ratio");
  private static final List<String> RELAYED_PATHS =
      List.of(
          "/v1/settlement",
          "/v1/settlement/batches",
          "/v1/settlement/exceptions",
          "/v1/ledger/timeline");
  private static final List<String> RELAYED_PARAMETERS = List.of("id", "merchant", "key", "limit");

  /** The samples of the nodes that responded, in the Prometheus text format. */
  record Scrape(long timeMs, Map<String, List<String>> samplesByNode) {}

  /** What the page needs from the configuration, also after this witness has failed. */
  record Settings(
      String witness,
      Map<String, String> otherConsoleUrls,
      List<String> gateways,
      List<String> acquirers,
      Map<String, Integer> currencyExponents) {}

  private final NodeRuntime runtime;
  private final StatusSource statusSource;
  private final Supplier<List<String>> liveGatewaysSupplier;
  private final AdminClient client;
  private final ExecutorService scrapeThreads = Executors.newVirtualThreadPerTaskExecutor();

  ConsoleRoutes(
      NodeRuntime runtime, StatusSource statusSource, Supplier<List<String>> liveGatewaysSupplier) {
    this.runtime = runtime;
    this.statusSource = statusSource;
    this.liveGatewaysSupplier = liveGatewaysSupplier;
    this.client =
        AdminClient.createRelay(runtime.getConfiguration()).withRequestTimeout(RELAY_TIMEOUT);
  }

  void registerRoutes(AdminServer server) {
    registerFile(server, PATH, "index.html", "text/html");
    registerFile(server, PATH + "/", "index.html", "text/html");
    registerFile(server, PATH + "/console.css", "console.css", "text/css");
    SCRIPTS.forEach(name -> registerFile(server, PATH + "/" + name, name, "text/javascript"));
    server.addRoute("GET", PATH + "/status", statusSource::getFullStatus);
    server.addStreamRoute(
        "GET",
        PATH + "/settings.js",
        "text/javascript; charset=utf-8",
        (_, body) -> body.write(createSettingsModule().getBytes(UTF_8)));
    server.addRoute("GET", PATH + "/metrics", request -> scrapeNodes(client.onBehalfOf(request)));
    for (String path : RELAYED_PATHS) {
      server.addRoute("GET", PATH + path, request -> relayRequest(path, request));
    }
  }

  private String createSettingsModule() {
    ClusterConfiguration configuration = runtime.getConfiguration();
    String name = runtime.getNode().name();
    Map<String, String> urls = new TreeMap<>();
    for (NodeConfiguration witness : configuration.getNodes(Role.WITNESS)) {
      urls.put(witness.name(), "https://" + witness.admin().advertised() + PATH);
    }
    urls.remove(name);
    Settings settings =
        new Settings(
            name,
            urls,
            configuration.getNodes(Role.GATEWAY).stream().map(NodeConfiguration::name).toList(),
            configuration.acquirers().stream().map(AcquirerProfile::name).toList(),
            Currency.getAvailableCurrencies().stream()
                .map(currency -> currency.getCurrencyCode().toLowerCase(Locale.ROOT))
                .collect(Collectors.toMap(code -> code, Currencies::getIsoExponent)));
    return "export const SETTINGS = " + Json.MAPPER.writeValueAsString(settings) + ";\n";
  }

  private static void registerFile(AdminServer server, String path, String name, String type) {
    server.addStreamRoute(
        "GET",
        path,
        type + "; charset=utf-8",
        (_, body) -> {
          try (InputStream file = ConsoleRoutes.class.getResourceAsStream("console/" + name)) {
            Objects.requireNonNull(file, name).transferTo(body);
          }
        });
  }

  /** Asks the active site's gateways, or any gateway while none is live there. */
  private JsonNode relayRequest(String path, AdminRequest request) {
    String query =
        RELAYED_PARAMETERS.stream()
            .flatMap(name ->
                request
                    .findQueryParameter(name)
                    .map(value -> name + "=" + URLEncoder.encode(value, UTF_8))
                    .stream())
            .collect(Collectors.joining("&", "?", ""));
    List<String> liveGateways = liveGatewaysSupplier.get();
    List<NodeConfiguration> gateways =
        runtime.getConfiguration().getNodes(Role.GATEWAY).stream()
            .filter(node -> liveGateways.isEmpty() || liveGateways.contains(node.name()))
            .toList();
    return client.onBehalfOf(request).withNodes(gateways).get(path + query, JsonNode.class);
  }

  private Scrape scrapeNodes(AdminClient relay) throws IOException {
    long timeMs = System.currentTimeMillis();
    List<NodeConfiguration> nodes =
        Stream.of(Role.GATEWAY, Role.STORE)
            .flatMap(role -> runtime.getConfiguration().getNodes(role).stream())
            .toList();
    List<Callable<List<String>>> tasks =
        nodes.stream().<Callable<List<String>>>map(node -> () -> scrapeNode(relay, node)).toList();
    Map<String, List<String>> samplesByNode = new TreeMap<>();
    try {
      List<Future<List<String>>> results =
          scrapeThreads.invokeAll(tasks, SCRAPE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      for (int index = 0; index < nodes.size(); index++) {
        if (results.get(index).state() == Future.State.SUCCESS) {
          samplesByNode.put(nodes.get(index).name(), results.get(index).resultNow());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while scraping metrics", e);
    }
    return new Scrape(timeMs, samplesByNode);
  }

  private static List<String> scrapeNode(AdminClient relay, NodeConfiguration node)
      throws IOException {
    try (InputStream body = relay.withNodes(List.of(node)).openStream("GET", "/metrics", null)) {
      return new String(body.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> METRIC_PREFIXES.stream().anyMatch(line::startsWith))
          .toList();
    }
  }
}
