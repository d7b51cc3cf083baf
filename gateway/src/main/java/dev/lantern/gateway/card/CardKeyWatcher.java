package dev.lantern.gateway.card;

import dev.lantern.common.OperationException;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.common.security.ClusterCardKeys;
import dev.lantern.common.security.Secrets;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads the card keys on a thread of its own, so that a rotation needs no restart. */
public final class CardKeyWatcher implements Supplier<CardKeyRing> {
  private static final Logger LOGGER = LoggerFactory.getLogger(CardKeyWatcher.class);
  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(2);

  private final Secrets secrets;
  private volatile CardKeyRing keyRing;

  private CardKeyWatcher(Secrets secrets) {
    this.secrets = secrets;
    this.keyRing = secrets.readCardKeys();
  }

  /** Reads the keys, which must be valid now, and follows them until the process ends. */
  public static CardKeyWatcher start(Secrets secrets) {
    CardKeyWatcher watcher = new CardKeyWatcher(secrets);
    Thread.ofPlatform().daemon().name("card-keys").start(watcher::refreshPeriodically);
    return watcher;
  }

  @Override
  public CardKeyRing get() {
    return keyRing;
  }

  /** Callable from any thread. */
  public synchronized void updateClusterKeys(ClusterCardKeys clusterKeys) {
    keyRing = keyRing.withClusterKeys(clusterKeys);
  }

  private synchronized void updateKeys(CardKeyRing loadedRing) {
    CardKeyRing newRing = loadedRing.withClusterKeys(keyRing.clusterKeys());
    if (!newRing.equals(keyRing)) {
      LOGGER.info(
          "Loaded card keys: activeKeyId={} keyIds={}",
          newRing.activeKeyId(),
          newRing.keysById().keySet());
      keyRing = newRing;
    }
  }

  private void refreshPeriodically() {
    boolean isFailing = false;
    while (true) {
      LockSupport.parkNanos(REFRESH_PERIOD.toNanos());
      try {
        updateKeys(secrets.readCardKeys());
        isFailing = false;
      } catch (OperationException e) {
        if (!isFailing) {
          LOGGER.warn("Keeping the previous card keys", e);
        }
        isFailing = true;
      }
    }
  }
}
