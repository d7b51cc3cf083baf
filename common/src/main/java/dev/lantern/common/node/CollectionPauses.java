package dev.lantern.common.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Measures how long the garbage collector has stopped this process. */
final class CollectionPauses {
  /** Shenandoah and ZGC report their concurrent work in further beans, named for cycles. */
  private static final List<GarbageCollectorMXBean> PAUSING_COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private CollectionPauses() {}

  static long getTotalNanos() {
    long totalMillis = 0;
    for (GarbageCollectorMXBean collector : PAUSING_COLLECTORS) {
      totalMillis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(totalMillis);
  }
}
