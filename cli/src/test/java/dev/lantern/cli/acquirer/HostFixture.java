package dev.lantern.cli.acquirer;

import dev.lantern.cli.acquirer.host.HostLedger;
import dev.lantern.cli.acquirer.host.IndependentHost;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Credentials;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsIdentity;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;

/** A running {@link IndependentHost}, with the files and the entry that an operator would write. */
final class HostFixture implements AutoCloseable {
  static final String NAME = "bank";
  static final List<String> MERCHANT_IDS = List.of("000123456789012", "SHOP-2");

  private static final String SERVER_NAME = "host.bank.test";
  private static final Path DIALECT =
      Path.of("../examples/dialects/terminal-bcd.yaml").toAbsolutePath();

  final IndependentHost host;
  final Credentials credentials;
  private final Path caCertificate;

  HostFixture(Path directory) throws IOException {
    Secrets bankSecrets = new Secrets(directory);
    SecretsInitializer.createClusterKeys(bankSecrets);
    caCertificate = bankSecrets.getCaCertificateFile();
    TlsIdentity server = TlsIdentity.inDirectory(directory, "server");
    TlsIdentity client = TlsIdentity.inDirectory(directory, "client");
    CertificateAuthority authority = new CertificateAuthority(bankSecrets);
    authority.issueServerCertificate("host", List.of(SERVER_NAME), server);
    authority.issueNodeCertificate("processor", List.of("localhost"), client);
    Path keyFile =
        Files.writeString(directory.resolve("kek.hex"), IndependentHost.KEY_ENCRYPTION_KEY + "\n");
    credentials =
        new Credentials(client.certificateFile(), client.privateKeyFile(), null, null, keyFile);
    host = new IndependentHost(createServerContext(server), Set.copyOf(MERCHANT_IDS));
  }

  AcquirerProfile createProfile(Credentials hostCredentials) {
    Endpoint endpoint = new Endpoint("127.0.0.1", host.getPort());
    return new AcquirerProfile(
        NAME,
        /* weight= */ 0,
        /* maxLatencyMs= */ 2_000,
        /* maxRequestAgeMs= */ HostLedger.MAX_REQUEST_AGE_SECONDS * 1_000L,
        new AcquirerProfile.Connection(
            Protocol.ISO_8583,
            Map.of(Location.A, endpoint, Location.B, endpoint),
            SERVER_NAME,
            caCertificate,
            DIALECT,
            hostCredentials),
        new AcquirerProfile.Recovery(200, 200, 0, ReversalKey.REFERENCE, 0, false),
        new AcquirerProfile.Settlement(
            CaptureKind.HOST,
            ReportKind.TRANSACTION_LIST,
            LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES),
            ZoneOffset.UTC,
            /* drainMarginMs= */ 300_000));
  }

  @Override
  public void close() throws IOException {
    host.close();
  }

  private SSLContext createServerContext(TlsIdentity server) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forServer(
                server.certificateFile().toFile(), server.privateKeyFile().toFile())
            .trustManager(caCertificate.toFile())
            .sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.build()).context();
  }
}
