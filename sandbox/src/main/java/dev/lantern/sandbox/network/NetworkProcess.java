package dev.lantern.sandbox.network;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lantern.common.Json;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stand-in for everything between the nodes: the link proxy and the load balancers. They share
 * a process so that a merchant's bytes are copied once.
 */
public final class NetworkProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkProcess.class);

  private NetworkProcess() {}

  /** Starts listening. The control port opens last, so it tells that everything else is up. */
  public static void start(NetworkConfiguration configuration) throws IOException {
    LinkProxy proxy = new LinkProxy(configuration);
    proxy.start();
    ReadinessCheck check =
        new ReadinessCheck(
            TlsContexts.createJdkClientContext(Path.of(configuration.caCertificate())));
    new LoadBalancers(configuration, proxy, check::checkHealth).start();
    // Without an executor the server has one thread, which serializes the changes.
    HttpServer server = HttpServer.create(configuration.control().toSocketAddress(), 0);
    server.createContext(NetworkControl.CUTS_PATH, exchange -> changeCuts(proxy, exchange));
    server.start();
  }

  private static void changeCuts(LinkProxy proxy, HttpExchange exchange) throws IOException {
    try (exchange) {
      NetworkControl.Change change =
          Json.MAPPER.readValue(exchange.getRequestBody(), NetworkControl.Change.class);
      List<Cut> cuts = new ArrayList<>(proxy.getCuts());
      cuts.removeAll(change.removed());
      cuts.addAll(change.added());
      if (!cuts.equals(proxy.getCuts())) {
        proxy.setCuts(cuts);
        LOG.info("Cuts in force: {}", cuts);
      }
      byte[] body = Json.MAPPER.writeValueAsBytes(cuts);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
