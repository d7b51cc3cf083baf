package dev.lantern.cli.generator;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lantern dev replay-keys}. */
@Command(
    name = "replay-keys",
    showDefaultValues = true,
    description =
        "Repeat random requests of a generated ledger one at a time, check that each gets its stored"
            + " outcome, and print the latency as JSON.")
public final class ReplayKeysCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** These first requests open the connection and compile the client, and are not timed. */
  private static final int WARM_UP_COUNT = 20;

  private record Latencies(int replayCount, double p50Ms, double p99Ms, double maxMs) {}

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--url", required = true, paramLabel = "URL", description = "The merchant API.")
  private URI url = URI.create("");

  @Option(names = "--count", paramLabel = "N", description = "The requests to time.")
  private int replayCount = 1_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path planFile = LedgerPlan.getFile(cluster);
    if (!Files.exists(planFile) || replayCount < 1) {
      throw new OperationException(
          "--count must be positive, and 'lantern dev generate-ledger' must have written "
              + planFile);
    }
    LedgerPlan plan = Json.MAPPER.readValue(planFile, LedgerPlan.class);
    ClusterConfiguration configuration = cluster.readConfiguration();
    SyntheticMerchants merchants = new SyntheticMerchants(configuration, plan);
    double[] latenciesMs = new double[replayCount];
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(
                TlsContexts.createJdkClientContext(
                    new Secrets(configuration.secretsDirectory()).getCaCertificateFile()))
            .build()) {
      for (int index = -WARM_UP_COUNT; index < replayCount; index++) {
        SyntheticPayment payment =
            SyntheticPayment.drawPayment(
                plan, ThreadLocalRandom.current().nextLong(plan.paymentCount()));
        HttpRequest request =
            HttpRequest.newBuilder(url.resolve(SyntheticPayment.PATH))
                .timeout(REQUEST_TIMEOUT)
                .header("Authorization", "Bearer " + merchants.deriveApiKey(payment.merchant()))
                .header("Idempotency-Key", payment.key().toString())
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(payment.formatBody(plan)))
                .build();
        long startNanos = System.nanoTime();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        latenciesMs[Math.max(0, index)] =
            TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos) / 1e3;
        requireStoredOutcome(payment, response);
      }
    }
    Arrays.sort(latenciesMs);
    System.out.println(
        Json.MAPPER.writeValueAsString(
            new Latencies(
                replayCount,
                latenciesMs[replayCount / 2],
                latenciesMs[(int) (replayCount * 0.99)],
                latenciesMs[replayCount - 1])));
    return 0;
  }

  private static void requireStoredOutcome(
      SyntheticPayment payment, HttpResponse<String> response) {
    String amountPath = payment.isApproved() ? "/amount" : "/error/payment_intent/amount";
    if (response.statusCode() != (payment.isApproved() ? 200 : 402)
        || response.headers().firstValue("Idempotent-Replayed").isEmpty()
        || Json.MAPPER.readTree(response.body()).at(amountPath).asLong(0) != payment.amount()) {
      throw new OperationException(
          "key=%s of merchant=%d was not replayed: status=%d body=%s"
              .formatted(
                  payment.key(), payment.merchant(), response.statusCode(), response.body()));
    }
  }
}
