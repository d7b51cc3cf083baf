package dev.lantern.gateway;

import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SharedTicketKeys;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.gateway.http.MerchantTls;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A new authority and a merchant certificate that it has issued. */
public record TestCertificates(Path caFile, TlsIdentity identity) {
  public static TestCertificates createCertificates(Path directory, String host)
      throws IOException {
    Secrets secrets = new Secrets(directory);
    CertificateAuthority.createAuthority(TlsIdentity.inDirectory(directory, "ca"));
    new CertificateAuthority(secrets)
        .issueServerCertificate("test", List.of(host), secrets.getMerchantIdentity());
    return new TestCertificates(secrets.getCaCertificateFile(), secrets.getMerchantIdentity());
  }

  public MerchantTls createMerchantTls() {
    return new MerchantTls(
        createServerContext(), new SharedTicketKeys(identity, 0, "h2", "http/1.1").getContext());
  }

  public SslContext createServerContext() {
    return TlsContexts.createServerContext(
        identity, ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1);
  }
}
