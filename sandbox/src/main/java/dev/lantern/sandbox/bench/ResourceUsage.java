package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.ClusterManifest;
import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import dev.lantern.sandbox.load.LoadRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What a sandbox's processes and the load generator have used since they started.
 *
 * @param cpuNanosByGroup user and system time, by site and role, by stand-in, and of all nodes
 * @param storeWrittenBytes bytes that the stores have sent to the disk
 * @param storeFileBytes the size of the stores' data directories, journals included
 */
record ResourceUsage(
    Map<String, Long> cpuNanosByGroup, long storeWrittenBytes, long storeFileBytes) {
  private static final String WRITTEN_BYTES_PREFIX = "write_bytes: ";
  private static final String PRODUCT_GROUP = "product";

  static ResourceUsage measure(ClusterManifest manifest, LoadRun load) throws IOException {
    Map<String, Long> cpuNanos = measureCpuNanos(manifest, load);
    long writtenBytes = 0;
    long fileBytes = 0;
    for (ProcessEntry node : manifest.nodes()) {
      if (node.role().equals("store")) {
        writtenBytes += readWrittenBytes(node.pid());
        fileBytes += sumFileSizes(new File(Objects.requireNonNull(node.dataDirectory())));
      }
    }
    return new ResourceUsage(cpuNanos, writtenBytes, fileBytes);
  }

  /** Returns the time of each group's running processes, and of all nodes as {@code product}. */
  static Map<String, Long> measureCpuNanos(ClusterManifest manifest, LoadRun load) {
    Map<String, Long> cpuNanos = new LinkedHashMap<>();
    for (ProcessEntry node : manifest.nodes()) {
      String group = node.role().replace('-', '_') + "_" + node.site();
      cpuNanos.merge(group, getCpuNanos(node.pid()), Long::sum);
    }
    cpuNanos.put(PRODUCT_GROUP, cpuNanos.values().stream().mapToLong(Long::longValue).sum());
    manifest
        .standIns()
        .forEach(standIn -> cpuNanos.put(standIn.name(), getCpuNanos(standIn.pid())));
    cpuNanos.put("load_generator", load.getProcessIds().map(ResourceUsage::getCpuNanos).sum());
    return cpuNanos;
  }

  /** Returns the use since {@code earlier}, for each payment. */
  Map<String, Object> getFiguresSince(ResourceUsage earlier, long paymentCount, int replicaCount) {
    Map<String, Object> figures = new LinkedHashMap<>();
    long totalNanos = 0;
    for (Map.Entry<String, Long> group : cpuNanosByGroup.entrySet()) {
      long nanos = group.getValue() - earlier.cpuNanosByGroup.getOrDefault(group.getKey(), 0L);
      totalNanos += group.getKey().equals(PRODUCT_GROUP) ? 0 : nanos;
      figures.put("cpu_us_per_payment_" + group.getKey(), computeMicrosEach(nanos, paymentCount));
    }
    figures.put("cpu_us_per_payment_total", computeMicrosEach(totalNanos, paymentCount));
    long copyCount = paymentCount * replicaCount;
    figures.put(
        "disk_written_bytes_per_payment_per_replica",
        (storeWrittenBytes - earlier.storeWrittenBytes) / copyCount);
    figures.put(
        "disk_growth_bytes_per_payment_per_replica",
        (storeFileBytes - earlier.storeFileBytes) / copyCount);
    return figures;
  }

  private static double computeMicrosEach(long nanos, long count) {
    return Math.round(nanos / 100.0 / count) / 10.0;
  }

  private static long getCpuNanos(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElse(Duration.ZERO)
        .toNanos();
  }

  private static long readWrittenBytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(pid), "io")).stream()
        .filter(line -> line.startsWith(WRITTEN_BYTES_PREFIX))
        .mapToLong(line -> Long.parseLong(line.substring(WRITTEN_BYTES_PREFIX.length())))
        .sum();
  }

  /** Uses {@link File}, which tolerates the files that a running store deletes meanwhile. */
  private static long sumFileSizes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ResourceUsage::sumFileSizes).sum();
  }
}
