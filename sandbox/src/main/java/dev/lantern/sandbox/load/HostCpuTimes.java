package dev.lantern.sandbox.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * The ticks of all processors of this machine since it started.
 *
 * @param stolenTicks in which a virtual processor was runnable but its hypervisor ran something
 *     else
 */
public record HostCpuTimes(long totalTicks, long idleTicks, long stolenTicks) {
  // Columns of the first line of /proc/stat, after its label.
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;
  private static final int STEAL_INDEX = 7;

  public static HostCpuTimes read() throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      long[] ticks =
          Arrays.stream(Objects.requireNonNull(reader.readLine()).split(" +"))
              .skip(1)
              .limit(STEAL_INDEX + 1)
              .mapToLong(Long::parseLong)
              .toArray();
      return new HostCpuTimes(
          Arrays.stream(ticks).sum(), ticks[IDLE_INDEX] + ticks[IO_WAIT_INDEX], ticks[STEAL_INDEX]);
    }
  }

  public double getStolenPercentSince(HostCpuTimes earlier) {
    return LoadReport.computePercent(
        stolenTicks - earlier.stolenTicks, totalTicks - earlier.totalTicks);
  }

  double getIdlePercentSince(HostCpuTimes earlier) {
    return LoadReport.computePercent(
        idleTicks - earlier.idleTicks, totalTicks - earlier.totalTicks);
  }
}
