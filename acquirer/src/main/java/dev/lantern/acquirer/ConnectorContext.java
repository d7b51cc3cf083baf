package dev.lantern.acquirer;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Scheduler;
import io.netty.channel.EventLoop;
import java.security.GeneralSecurityException;

/**
 * What the connectors of one gateway event loop need from their node.
 *
 * @param eventLoop the epoll loop on which {@code scheduler} runs its tasks
 * @param localHost the address to which outbound connections are bound
 * @param health shared by the gateway's loops, like {@code metrics}
 */
public record ConnectorContext(
    Scheduler scheduler,
    EventLoop eventLoop,
    Location site,
    String localHost,
    CardDecryptor cardDecryptor,
    AcquirerHealth health,
    AcquirerMetrics metrics) {

  /** Recovers the card number that some acquirers require in a reversal. */
  @FunctionalInterface
  public interface CardDecryptor {
    String decryptNumber(ByteString encryptedCard) throws GeneralSecurityException;
  }
}
