package dev.lantern.common.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.OpenSslServerSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A TLS 1.3 context whose session tickets every node with the same private key accepts. Its ticket
 * keys are derived from that key and the hour, so nodes exchange nothing.
 *
 * <p>That costs no forward secrecy, because BoringSSL resumes TLS 1.3 only with a fresh key
 * exchange and without early data. A ticket key thus permits only impersonating the server, as the
 * private key already does. A TLS 1.2 ticket holds the traffic's own secret, so this context
 * refuses TLS 1.2.
 *
 * <p>The JDK, which serves RSA-PSS keys, accepts only its own process's tickets.
 */
public final class SharedTicketKeys {
  private static final long PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final int PART_BYTES = OpenSslSessionTicketKey.TICKET_KEY_SIZE / 3;

  private final SslContext context;
  private final byte[] privateKey;
  private long period = -1;

  public SharedTicketKeys(TlsIdentity identity, long nowMillis, String... applicationProtocols) {
    context = TlsContexts.createTls13ServerContext(identity, applicationProtocols);
    privateKey = Pem.readPrivateKey(identity).getEncoded();
    // A session resumes only under the same value, which is otherwise particular to a process.
    if (context.sessionContext() instanceof OpenSslServerSessionContext sessions) {
      sessions.setSessionIdContext("merchant".getBytes(UTF_8));
    }
    rotateKeys(nowMillis);
  }

  public SslContext getContext() {
    return context;
  }

  /** Issues tickets under this hour's key. The next hour's is accepted too, for clock skew. */
  public void rotateKeys(long nowMillis) {
    if (nowMillis / PERIOD_MILLIS != period
        && context.sessionContext() instanceof OpenSslServerSessionContext sessions) {
      period = nowMillis / PERIOD_MILLIS;
      sessions.setTicketKeys(deriveKey(period), deriveKey(period - 1), deriveKey(period + 1));
    }
  }

  private OpenSslSessionTicketKey deriveKey(long keyPeriod) {
    byte[] bytes = Secrets.deriveBytes(privateKey, "session ticket " + keyPeriod, 3 * PART_BYTES);
    return new OpenSslSessionTicketKey(
        Arrays.copyOfRange(bytes, 0, PART_BYTES),
        Arrays.copyOfRange(bytes, PART_BYTES, 2 * PART_BYTES),
        Arrays.copyOfRange(bytes, 2 * PART_BYTES, 3 * PART_BYTES));
  }
}
