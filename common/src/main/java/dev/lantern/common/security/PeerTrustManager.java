package dev.lantern.common.security;

import dev.lantern.common.runtime.WallClock;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Verifies node certificates at the cluster's time. A node learns that time from its peers, so a
 * wrong system clock must not keep it from connecting.
 */
final class PeerTrustManager implements X509TrustManager {
  private final X509Certificate[] authorities;
  private final Instant ownExpiry;
  private final WallClock clock;

  PeerTrustManager(Secrets secrets, String node, WallClock clock) {
    this.authorities = Pem.readCertificates(secrets.getCaCertificateFile());
    this.ownExpiry = secrets.getNodeIdentity(node).readExpiry();
    this.clock = clock;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createValidator(chain).checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createValidator(chain).checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.clone();
  }

  private X509TrustManager createValidator(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("The peer sent no certificate");
    }
    Set<TrustAnchor> anchors =
        Stream.of(authorities).map(it -> new TrustAnchor(it, null)).collect(Collectors.toSet());
    try {
      PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null);
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(selectValidationTime(chain[0])));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new CertificateException("Cannot verify a node certificate", e);
    }
  }

  /**
   * Ignores a clock that precedes the issue of {@code certificate}, and an unconfirmed one by which
   * this node's own certificate has expired. If the latter is right, the peers refuse this node.
   */
  private Instant selectValidationTime(X509Certificate certificate) {
    Instant now = Instant.ofEpochMilli(clock.getMillis());
    Instant start = certificate.getNotBefore().toInstant();
    boolean isClockWrong = now.isBefore(start) || (!clock.hasReference() && now.isAfter(ownExpiry));
    return isClockWrong ? start : now;
  }
}
