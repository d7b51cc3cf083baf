import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.*;
import java.nio.file.Path;
import java.util.*;

/** Prints the responses in each 250 ms after a fault, and where first attempts waited. */
public class Timeline {
  public static void main(String[] arguments) throws Exception {
    long startUs = Long.parseLong(arguments[1]) * 1000;
    long[] totals = new long[4];
    int[] opened = new int[10];
    int[] counts = new int[28];
    Map<String, List<List<Long>>> series = new TreeMap<>();
    HistoryReader.readExchanges(Path.of(arguments[0]), e -> {
      if (e.getReceivedAtUs() < startUs) totals[0] += e.getConnectionCountChange();
      if (e.getCause() != Cause.FIRST_ATTEMPT) return;
      long bucket = Math.floorDiv(e.getReceivedAtUs() - startUs, 250_000);
      if (bucket >= 4 && bucket < 28) counts[(int) bucket]++;
      long half = Math.floorDiv(e.getSubmittedAtUs() - startUs, 500_000);
      if (e.getReceivedAtUs() - e.getSubmittedAtUs() - e.getAcquirerTimeUs() > 3_000_000 && (e.getResult() == Result.APPROVED || e.getResult() == Result.DECLINED)) totals[half < -4 ? 1 : half < 10 ? 2 : 3]++;
      if (half >= 0 && half < 10 && e.getConnectTimeUs() > 0) opened[(int) half]++;
      if (half < 0 || half >= 10) return;
      Map.of("total", e.getReceivedAtUs() - e.getSubmittedAtUs(), "lag", e.getSchedulingLagUs(),
              "conn", e.getConnectTimeUs(), "acq", e.getAcquirerTimeUs())
          .forEach((name, us) -> series.computeIfAbsent(name, _ -> java.util.stream.Stream.<List<Long>>generate(ArrayList::new).limit(10).toList()).get((int) half).add(us));
    });
    System.out.println("resp/100 per 250ms from 1s " + Arrays.stream(counts).skip(4).mapToObj(c -> "" + c / 100).collect(java.util.stream.Collectors.joining(" ")));
    System.out.println("connections, late before, in, after " + Arrays.toString(totals) + " opened " + Arrays.toString(opened));
    series.forEach((name, lists) -> {
      StringBuilder line = new StringBuilder(name + " p50/10ms");
      for (List<Long> list : lists) {
        Collections.sort(list);
        line.append(' ').append(list.isEmpty() ? -1 : list.get(list.size() / 2) / 10_000);
      }
      System.out.println(line);
    });
  }
}
