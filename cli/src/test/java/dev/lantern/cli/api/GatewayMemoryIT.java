package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What clients can leave in the heap of a running gateway. */
final class GatewayMemoryIT {
  private static final String GATEWAY = "a-gateway-1";
  private static final String NUMBER = "4532015112830366";
  private static final String CVC = "7391";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--gateway-heap-mb=256");

  private final URI gatewayUrl =
      URI.create(CLUSTER.getManifest().sites().get("a").gatewayUrls().getFirst());

  @Test
  void noLiveObjectHoldsACardAfterItsPayment(@TempDir Path directory) throws Exception {
    String form =
        "amount=2000&currency=usd&confirm=true&payment_method_data[type]=card&payment_method_data[card][number]=%s&payment_method_data[card][exp_month]=12&payment_method_data[card][exp_year]=2049&payment_method_data[card][cvc]=%s"
            .formatted(NUMBER, CVC);
    String json =
        """
        {"amount": 2000, "currency": "usd", "confirm": true, "payment_method_data": {"type": "card",
         "card": {"number": "%s", "exp_month": 12, "exp_year": 2049, "cvc": "%s"}}}\
        """
            .formatted(NUMBER, CVC);
    HttpClient client = CLUSTER.createHttpClient();
    // Enough payments to reach every acquirer from every loop, on connections that stay open.
    List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      HttpRequest.Builder request =
          createPayment(index % 2 == 0 ? form : json)
              .version(HttpClient.Version.values()[index / 2 % 2]);
      responses.add(client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
    }
    assertThat(responses)
        .allSatisfy(response -> assertThat(response.join().body()).contains("\"payment_intent\""));

    String heap = dumpLiveObjects(directory.resolve("gateway.hprof"));

    assertThat(heap.contains(GATEWAY)).as("the search finds what the heap holds").isTrue();
    List<String> encodings =
        List.of(
            NUMBER,
            String.join("\0", NUMBER.split("")),
            new String(HexFormat.of().parseHex(NUMBER), ISO_8859_1),
            '"' + CVC + '"',
            "cvc]=" + CVC);
    assertThat(encodings.stream().filter(heap::contains).map(text -> getContext(heap, text)))
        .isEmpty();
  }

  /** The bodies add up to more than the heap. */
  @Test
  void servesPaymentsWhileThousandsOfClientsWithholdTheEndOfABody() throws Exception {
    SSLContext context =
        TlsContexts.createJdkClientContext(Path.of(CLUSTER.getManifest().caCertificate()));
    byte[] partialRequest =
        ("POST / HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(59_000))
            .getBytes(ISO_8859_1);
    Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    AtomicInteger sentCount = new AtomicInteger();
    HttpClient client = CLUSTER.createHttpClient();
    try {
      try (ExecutorService senders = Executors.newFixedThreadPool(8)) {
        for (int count = 0; count < 6_000; count++) {
          senders.submit(() -> {
            Socket socket =
                context.getSocketFactory().createSocket(gatewayUrl.getHost(), gatewayUrl.getPort());
            sockets.add(socket);
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(partialRequest);
            return sentCount.incrementAndGet();
          });
        }
      }

      assertThat(sentCount).hasValueGreaterThan(5_000);
      assertThat(
              client
                  .send(createPayment(SALE).build(), HttpResponse.BodyHandlers.ofString())
                  .statusCode())
          .isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private HttpRequest.Builder createPayment(String body) throws IOException {
    return HttpRequest.newBuilder(gatewayUrl.resolve(PAYMENTS))
        .header("Authorization", "Bearer " + CLUSTER.getApiKey(0))
        .header("Idempotency-Key", MerchantClient.createKey())
        .header(
            "Content-Type",
            body.startsWith("{") ? "application/json" : "application/x-www-form-urlencoded")
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static String dumpLiveObjects(Path file) throws IOException, InterruptedException {
    long pid =
        CLUSTER.getManifest().nodes().stream()
            .filter(node -> node.name().equals(GATEWAY))
            .findFirst()
            .orElseThrow()
            .pid();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, Long.toString(pid), "GC.heap_dump", file.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(process.waitFor()).as(output).isZero();
    return Files.readString(file, ISO_8859_1);
  }

  private static String getContext(String heap, String text) {
    int index = heap.indexOf(text);
    return heap.substring(index - 150, index + 150).replaceAll("[^ -~]", ".");
  }
}
