package dev.lantern.acquirer;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import io.netty.channel.EventLoop;
import java.security.GeneralSecurityException;
import java.util.function.IntFunction;

/**
 * What the connectors of one gateway event loop need from their node.
 *
 * @param eventLoop the epoll loop on which {@code scheduler} runs its tasks
 * @param localHost the address to which outbound connections are bound
 * @param acceptors by merchant number; an empty one for an unknown merchant
 * @param health shared by the gateway's loops, like {@code metrics}
 */
public record ConnectorContext(
    Scheduler scheduler,
    EventLoop eventLoop,
    Location site,
    String localHost,
    CardDecryptor cardDecryptor,
    IntFunction<CardAcceptor> acceptors,
    AcquirerHealth health,
    AcquirerMetrics metrics) {

  /** Creates a context in which no merchant has an identity at an acquirer. */
  public ConnectorContext(
      Scheduler scheduler,
      EventLoop eventLoop,
      Location site,
      String localHost,
      CardDecryptor cardDecryptor,
      AcquirerHealth health,
      AcquirerMetrics metrics) {
    this(
        scheduler,
        eventLoop,
        site,
        localHost,
        cardDecryptor,
        _ -> CardAcceptor.getDefaultInstance(),
        health,
        metrics);
  }

  /** Recovers the card number that some acquirers require in a reversal. */
  @FunctionalInterface
  public interface CardDecryptor {
    String decryptNumber(ByteString encryptedCard) throws GeneralSecurityException;
  }

  CallContext createCallContext(String acquirer) {
    return new CallContext(acquirer, acceptors, this::decryptCard, scheduler::getWallClockMillis);
  }

  private String decryptCard(ByteString encryptedCard) {
    try {
      return cardDecryptor.decryptNumber(encryptedCard);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("Cannot decrypt encryptedCard: " + e.getMessage(), e);
    }
  }
}
