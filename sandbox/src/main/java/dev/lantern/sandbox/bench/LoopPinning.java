package dev.lantern.sandbox.bench;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.cluster.ClusterManifest;
import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each busy worker loop of a sandbox a different core. On loopback the kernel wakes a loop on
 * the core of its sender, so loops queue behind each other while other cores are idle
 * (journal/throughput.md). Separate machines do not have that problem.
 */
final class LoopPinning {
  private static final String WORKER_THREAD_PREFIX = "worker-";
  private static final String ALLOWED_CORES_PREFIX = "Cpus_allowed_list:";

  private LoopPinning() {}

  /** Pins the loops of all stores and of site a's gateways. Other threads may use any core. */
  static void pinBusyLoops(ClusterManifest manifest) throws IOException, InterruptedException {
    List<String> threadIds = new ArrayList<>();
    for (ProcessEntry node : manifest.nodes()) {
      if (node.role().equals("store")
          || (node.role().equals("gateway") && "a".equals(node.site()))) {
        threadIds.addAll(findWorkerThreads(node.pid()));
      }
    }
    List<Integer> cores = readAllowedCores().reversed();
    if (threadIds.size() > cores.size()) {
      throw new OperationException(
          "Cannot pin %d worker loops to %d cores; lower --gateway-workers or --store-workers"
              .formatted(threadIds.size(), cores.size()));
    }
    for (int index = 0; index < threadIds.size(); index++) {
      pinThread(threadIds.get(index), cores.get(index));
    }
  }

  /** Expands the kernel's notation, such as {@code 0-3,8}. */
  static List<Integer> parseCoreList(String list) {
    return Arrays.stream(list.strip().split(","))
        .map(range -> range.split("-"))
        .flatMapToInt(bounds ->
            IntStream.rangeClosed(
                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
        .boxed()
        .toList();
  }

  static List<Integer> readAllowedCores() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED_CORES_PREFIX))
        .flatMap(line -> parseCoreList(line.substring(ALLOWED_CORES_PREFIX.length())).stream())
        .toList();
  }

  private static List<String> findWorkerThreads(long pid) throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path thread : threads.sorted().toList()) {
        if (isWorkerThread(thread)) {
          threadIds.add(thread.getFileName().toString());
        }
      }
    }
    return threadIds;
  }

  private static boolean isWorkerThread(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(WORKER_THREAD_PREFIX);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static void pinThread(String threadId, int core)
      throws IOException, InterruptedException {
    Process taskset =
        new ProcessBuilder("taskset", "--pid", "--cpu-list", Integer.toString(core), threadId)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (taskset.waitFor() != 0) {
      throw new OperationException("Cannot pin thread=" + threadId + " to core=" + core);
    }
  }
}
