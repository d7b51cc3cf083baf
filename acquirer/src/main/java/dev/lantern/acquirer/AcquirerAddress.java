package dev.lantern.acquirer;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** An acquirer's last resolved address, so that no connection attempt waits for DNS. */
final class AcquirerAddress {
  private static final Executor RESOLVER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("acquirer-dns").daemon().factory());

  private final Supplier<InetSocketAddress> lookup;
  private final AtomicBoolean isResolving = new AtomicBoolean();
  private volatile InetSocketAddress address;

  /** Blocks for the first {@code lookup}, which returns an unresolved address if DNS fails. */
  AcquirerAddress(Supplier<InetSocketAddress> lookup) {
    this.lookup = lookup;
    this.address = lookup.get();
  }

  InetSocketAddress getAddress() {
    return address;
  }

  /** Resolves the name again in the background. The address is kept if that fails. */
  void refreshAddress() {
    if (isResolving.compareAndSet(false, true)) {
      RESOLVER.execute(() -> {
        InetSocketAddress resolved = lookup.get();
        if (!resolved.isUnresolved()) {
          address = resolved;
        }
        isResolving.set(false);
      });
    }
  }
}
