package dev.lantern.common.security;

import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.WallClock;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** TLS settings: BoringSSL contexts for Netty, and JDK contexts for the JDK's HTTP classes. */
public final class TlsContexts {
  private static final String TLS_1_3 = "TLSv1.3";
  private static final String TLS_1_2 = "TLSv1.2";

  /** Forward-secret AEAD suites only. BoringSSL always enables the suites of TLS 1.3. */
  private static final List<String> CIPHER_SUITES =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  private TlsContexts() {}

  /** Returns a server context that offers {@code applicationProtocols}, such as h2, by ALPN. */
  public static SslContext createServerContext(
      TlsIdentity identity, String... applicationProtocols) {
    // The JDK would let a client of TLS 1.2 renegotiate, outside the handshake threads.
    return selectProvider(identity.certificateFile()) == SslProvider.JDK
        ? createTls13ServerContext(identity, applicationProtocols)
        : buildContext(
            createServerBuilder(identity).protocols(TLS_1_3, TLS_1_2),
            SslProvider.OPENSSL,
            applicationProtocols);
  }

  static SslContext createTls13ServerContext(TlsIdentity identity, String... applicationProtocols) {
    return buildContext(
        createServerBuilder(identity).protocols(TLS_1_3),
        selectProvider(identity.certificateFile()),
        applicationProtocols);
  }

  /** Returns a client context that trusts only {@code caFile} and verifies host names. */
  public static SslContext createClientContext(Path caFile, String... applicationProtocols) {
    return buildContext(createClientBuilder(caFile), selectProvider(caFile), applicationProtocols);
  }

  /** Like {@link #createClientContext}, and presents {@code identity} to a server that asks. */
  public static SslContext createAuthenticatedClientContext(
      Path caFile, TlsIdentity identity, String... applicationProtocols) {
    Path certificateFile = identity.certificateFile();
    return buildContext(
        createClientBuilder(caFile)
            .keyManager(Pem.readPrivateKey(identity), Pem.readCertificates(certificateFile)),
        selectProvider(selectProvider(caFile) == SslProvider.JDK ? caFile : certificateFile),
        applicationProtocols);
  }

  /** Returns the context of a node's peer port, which requires a node certificate. */
  public static SslContext createPeerServerContext(Secrets secrets, String node, WallClock clock) {
    return buildPeerContext(
        createServerBuilder(secrets.getNodeIdentity(node)).clientAuth(ClientAuth.REQUIRE),
        new PeerTrustManager(secrets, node, clock));
  }

  /** Returns the context for connections to peers. The caller checks the peer's node name. */
  public static SslContext createPeerClientContext(Secrets secrets, String node, WallClock clock) {
    TlsIdentity identity = secrets.getNodeIdentity(node);
    return buildPeerContext(
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm(null)
            .keyManager(
                Pem.readPrivateKey(identity), Pem.readCertificates(identity.certificateFile())),
        new PeerTrustManager(secrets, node, clock));
  }

  /** Returns a JDK context that presents {@code identity}. */
  public static SSLContext createJdkServerContext(TlsIdentity identity) {
    char[] password = {};
    try {
      // PKCS12 would spend 100 ms of start-up deriving a key from the empty password.
      KeyStore keyStore = KeyStore.getInstance("JKS");
      keyStore.load(null, null);
      keyStore.setKeyEntry(
          "identity",
          Pem.readPrivateKey(identity),
          password,
          Pem.readCertificates(identity.certificateFile()));
      KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
      factory.init(keyStore, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(factory.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new OperationException("Cannot use " + identity.certificateFile(), e);
    }
  }

  /** Returns a JDK context that trusts only {@code caFile}. */
  public static SSLContext createJdkClientContext(Path caFile) {
    return createTrustingContext(List.of(Pem.readCertificates(caFile)));
  }

  /** Returns a JDK context that trusts {@code caFile} and the JDK's public authorities. */
  public static SSLContext createPublicJdkClientContext(Path caFile) {
    List<X509Certificate> authorities = new ArrayList<>(List.of(Pem.readCertificates(caFile)));
    try {
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init((KeyStore) null);
      X509TrustManager defaultTrust = (X509TrustManager) factory.getTrustManagers()[0];
      authorities.addAll(List.of(defaultTrust.getAcceptedIssuers()));
    } catch (GeneralSecurityException e) {
      throw new OperationException("Cannot read the JDK's trust store", e);
    }
    return createTrustingContext(authorities);
  }

  private static SSLContext createTrustingContext(List<X509Certificate> authorities) {
    try {
      KeyStore trustStore = KeyStore.getInstance("JKS");
      trustStore.load(null, null);
      for (X509Certificate authority : authorities) {
        trustStore.setCertificateEntry(Integer.toString(trustStore.size()), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new OperationException("Cannot set up TLS", e);
    }
  }

  private static SslContextBuilder createClientBuilder(Path caFile) {
    return SslContextBuilder.forClient()
        .trustManager(Pem.readCertificates(caFile))
        .protocols(TLS_1_3, TLS_1_2);
  }

  private static SslContextBuilder createServerBuilder(TlsIdentity identity) {
    PrivateKey key = Pem.readPrivateKey(identity);
    X509Certificate[] chain = Pem.readCertificates(identity.certificateFile());
    try {
      return key.getAlgorithm().equals("RSA")
          ? SslContextBuilder.forServer(OpenSslX509KeyManagerFactory.newKeyless(chain))
              .option(OpenSslContextOption.PRIVATE_KEY_METHOD, new RsaSigner(key))
          : SslContextBuilder.forServer(key, chain);
    } catch (GeneralSecurityException | IOException e) {
      throw new OperationException("Cannot use " + identity.privateKeyFile(), e);
    }
  }

  private static SslContext buildPeerContext(SslContextBuilder builder, PeerTrustManager trust) {
    return buildWithProvider(builder.trustManager(trust).protocols(TLS_1_3), SslProvider.OPENSSL);
  }

  /** BoringSSL can neither sign nor verify a handshake with an RSA-PSS key. */
  private static SslProvider selectProvider(Path certificateFile) {
    return PssParameters.isPssKey(Pem.readCertificates(certificateFile)[0].getPublicKey())
        ? SslProvider.JDK
        : SslProvider.OPENSSL;
  }

  private static SslContext buildContext(
      SslContextBuilder builder, SslProvider provider, String... applicationProtocols) {
    if (applicationProtocols.length > 0) {
      builder.applicationProtocolConfig(
          new ApplicationProtocolConfig(
              ApplicationProtocolConfig.Protocol.ALPN,
              ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
              ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
              applicationProtocols));
    }
    return buildWithProvider(builder.ciphers(CIPHER_SUITES), provider);
  }

  private static SslContext buildWithProvider(SslContextBuilder builder, SslProvider provider) {
    try {
      return builder.sslProvider(provider).build();
    } catch (SSLException e) {
      throw new OperationException("Cannot set up TLS", e);
    }
  }
}
