package dev.lantern.sandbox.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.sandbox.acquirer.BufferingHttp2Server;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures the load generator without a cluster, against a server that approves every payment after
 * 400 ms. The server reports that time as the acquirer's, so the added latency is the generator's.
 *
 * <p>Arguments: the {@code lantern} executable, then options of {@code lantern load}.
 */
final class LoadBenchmark extends BufferingHttp2Server {
  private static final int LOOP_COUNT = 3;
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(400);
  private static final LongAdder RESPONSE_COUNT = new LongAdder();

  /** The properties of a PaymentIntent that are the same in every approval. */
  private static final String CONSTANT_PROPERTIES =
      """
      "object":"payment_intent","created":1800000000,"status":"succeeded","outcome":"approved",\
      "amount_capturable":0,"amount_received":1999,"capture_method":"automatic",\
      "confirmation_method":"automatic","livemode":false,"client_secret":null,"next_action":null,\
      "payment_method_types":["card"],"latest_charge":"ch_0123456789abcdef",\
      "payment_method":"pm_0123456789abcdef","last_payment_error":null,"canceled_at":null,\
      "cancellation_reason":null,"description":null,"receipt_email":null,\
      "statement_descriptor_suffix":null,"shipping":null,"metadata":{}\
      """;

  private record Payment(RequestStream stream, long receivedAtNanos, String key, String form) {}

  private final Queue<Payment> payments = new ArrayDeque<>();

  private LoadBenchmark() {
    super((name, _) -> !name.toString().startsWith("lantern-"));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("load-benchmark");
    try {
      Secrets secrets = new Secrets(directory);
      SecretsInitializer.createClusterKeys(secrets);
      Path merchantsFile =
          Files.write(
              directory.resolve("merchants.jsonl"),
              IntStream.range(0, 40_000)
                  .mapToObj(index ->
                      "{\"id\":\"acct_%d\",\"api_key\":\"sk_%040d\"}".formatted(index, index))
                  .toList());
      List<String> command = new ArrayList<>(List.of(arguments));
      command.addAll(
          1,
          List.of(
              "load",
              "--client=multiplexed",
              "--url=https://localhost:" + startServer(secrets, directory),
              "--ca-certificate=" + secrets.getCaCertificateFile(),
              "--merchants-file=" + merchantsFile,
              "--history=" + directory.resolve("history"),
              // The server remembers no payment.
              "--replay-share=0"));
      reportCpuTime(new ProcessBuilder(command).inheritIO().start());
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
    System.exit(0);
  }

  @Override
  protected void handleRequest(RequestStream stream, Http2Headers headers, byte[] body) {
    String key = Objects.toString(headers.get("idempotency-key"));
    payments.add(new Payment(stream, System.nanoTime(), key, new String(body, ISO_8859_1)));
  }

  private void sendDueResponses(Channel channel) {
    long nowNanos = System.nanoTime();
    while (!payments.isEmpty() && nowNanos - payments.element().receivedAtNanos() >= DELAY_NANOS) {
      Payment payment = payments.remove();
      long heldMicros = NANOSECONDS.toMicros(nowNanos - payment.receivedAtNanos());
      Http2Headers headers =
          new DefaultHttp2Headers()
              .status("200")
              .add("lantern-site", "a")
              .add("lantern-epoch", "1")
              .add("request-id", payment.key())
              .add("idempotency-key", payment.key())
              .add("server-timing", "acquirer;dur=" + heldMicros / 1e3);
      String body =
          ("{\"id\":\"pi_" + payment.key() + "\",\"amount\":" + getParameter(payment, "amount="))
              + (",\"currency\":\"" + getParameter(payment, "currency=") + "\",")
              + (CONSTANT_PROPERTIES + "}");
      writeResponse(payment.stream(), headers, body.getBytes(ISO_8859_1));
      RESPONSE_COUNT.increment();
    }
    channel.flush();
  }

  private static String getParameter(Payment payment, String prefix) {
    int startIndex = payment.form().indexOf(prefix) + prefix.length();
    return payment.form().substring(startIndex, payment.form().indexOf('&', startIndex));
  }

  /** Returns the port. */
  private static int startServer(Secrets secrets, Path directory) throws IOException {
    TlsIdentity identity = TlsIdentity.inDirectory(directory, "server");
    new CertificateAuthority(secrets)
        .issueServerCertificate("server", List.of("localhost"), identity);
    SslContext tls = TlsContexts.createServerContext(identity, "h2");
    Channel server =
        new ServerBootstrap()
            .group(new MultiThreadIoEventLoopGroup(LOOP_COUNT, EpollIoHandler.newFactory()))
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    LoadBenchmark connection = new LoadBenchmark();
                    connection.installHandlers(
                        channel.pipeline().addLast(tls.newHandler(channel.alloc())));
                    // All connections of a loop share a wake-up, as in a gateway.
                    long phaseNanos = Math.floorMod(-System.nanoTime(), 1_000_000);
                    channel
                        .eventLoop()
                        .scheduleAtFixedRate(
                            () -> connection.sendDueResponses(channel),
                            phaseNanos,
                            1_000_000,
                            NANOSECONDS);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  private static void reportCpuTime(Process generator) throws InterruptedException {
    Duration previousCpuTime = Duration.ZERO;
    while (!generator.waitFor(Duration.ofSeconds(10))) {
      Duration cpuTime = generator.info().totalCpuDuration().orElse(previousCpuTime);
      long count = RESPONSE_COUNT.sumThenReset();
      System.out.printf(
          "%d responses/s, generator CPU %.1f us each%n",
          count / 10, cpuTime.minus(previousCpuTime).toNanos() / 1e3 / count);
      previousCpuTime = cpuTime;
    }
  }
}
