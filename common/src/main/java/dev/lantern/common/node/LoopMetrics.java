package dev.lantern.common.node;

import dev.lantern.common.runtime.Role;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Exports the lag and the CPU time of each worker loop of a node. */
final class LoopMetrics {
  /** Every worker loop has other timers at multiples of this, so sampling adds no wake-up. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record MeteredLoop(String label, long threadId, LoopLagMonitor monitor) {}

  private LoopMetrics() {}

  static void registerMetrics(PrometheusRegistry registry, Role role, List<NodeLoop> workerLoops) {
    Histogram iterations =
        Histogram.builder()
            .name("lantern_loop_iteration_seconds")
            .help("Sampled durations of a worker loop's iterations, for which its input waits")
            .labelNames("loop")
            .classicOnly()
            .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1)
            .withoutExemplars()
            .register(registry);
    List<MeteredLoop> loops = new ArrayList<>();
    for (NodeLoop loop : workerLoops) {
      String label = String.valueOf(loops.size() + 1);
      loops.add(loop.callAndWait(() -> startSampling(loop, label, iterations.labelValues(label))));
    }
    GaugeWithCallback.builder()
        .name("lantern_" + role.getLabel().replace('-', '_') + "_loop_lag_seconds")
        .help("The longest time that input recently waited for a worker loop")
        .labelNames("loop")
        .callback(gauge ->
            loops.forEach(
                loop -> gauge.call(loop.monitor().getRecentMaxLagNanos() / 1e9, loop.label())))
        .register(registry);
    CounterWithCallback.builder()
        .name("lantern_loop_cpu_seconds_total")
        .help("The CPU time of a worker loop's thread")
        .labelNames("loop")
        .callback(
            counter -> loops.forEach(loop -> counter.call(readCpuSeconds(loop), loop.label())))
        .register(registry);
  }

  private static MeteredLoop startSampling(
      NodeLoop loop, String label, DistributionDataPoint iterations) {
    LoopLagMonitor monitor =
        new LoopLagMonitor(
            loop, SAMPLE_INTERVAL_NANOS, lagNanos -> iterations.observe(lagNanos / 1e9));
    return new MeteredLoop(label, Thread.currentThread().threadId(), monitor);
  }

  /** The time of a thread that has ended is -1, which a counter rejects. */
  private static double readCpuSeconds(MeteredLoop loop) {
    return Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(loop.threadId())) / 1e9;
  }
}
