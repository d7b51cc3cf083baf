package dev.lantern.sandbox.load;

import io.netty.util.AsciiString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The merchants of a run and their shares of the traffic. Immutable. */
final class Merchants {
  /** A merchant and its {@code Authorization} header. */
  record Merchant(String id, AsciiString authorization) {}

  /** A merchant with this share has many servers, and so a connection pool in every worker. */
  private static final double MIN_DIVIDED_SHARE = 0.005;

  private final List<Merchant> merchants;
  private final double[] shares;
  private final double[] cumulativeShares;

  /** The first merchant has {@code flashSaleShare}; the n-th of the others has weight 1/n. */
  Merchants(List<Merchant> merchants, double flashSaleShare) {
    this(merchants, computeShares(merchants.size(), flashSaleShare));
  }

  private Merchants(List<Merchant> merchants, double[] shares) {
    this.merchants = List.copyOf(merchants);
    this.shares = shares;
    cumulativeShares = shares.clone();
    Arrays.parallelPrefix(cumulativeShares, Double::sum);
  }

  private static double[] computeShares(int count, double flashSaleShare) {
    double totalWeight = IntStream.range(1, count).mapToDouble(rank -> 1.0 / rank).sum();
    double[] shares = new double[count];
    Arrays.setAll(shares, rank -> (1 - flashSaleShare) / (rank * totalWeight));
    shares[0] = count == 1 ? 1 : flashSaleShare;
    return shares;
  }

  static Merchants read(RunContext run) throws IOException {
    return readFile(run.target().merchantsFile(), run.profile().flashSaleShare);
  }

  static Merchants readFile(Path file, double flashSaleShare) throws IOException {
    List<Merchant> merchants = new ArrayList<>();
    List<String> lines = Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).isBlank()) {
        continue;
      }
      try {
        JsonNode merchant = JsonMapper.shared().readTree(lines.get(index));
        merchants.add(
            new Merchant(
                merchant.required("id").asString(),
                new AsciiString("Bearer " + merchant.required("api_key").asString())));
      } catch (JacksonException e) {
        // The parser's message would quote the line, which holds an API key.
        throw new IOException(
            "Line " + (index + 1) + " of " + file + " is not a JSON object with id and api_key");
      }
    }
    if (merchants.isEmpty()) {
      throw new IOException("No merchants in " + file);
    }
    return new Merchants(merchants, flashSaleShare);
  }

  /** Returns an equal part of each large merchant, and the whole of some of the small ones. */
  Merchants selectPartition(Partition partition) {
    int[] ranks =
        IntStream.range(0, shares.length)
            .filter(rank -> isDivided(rank) || rank % partition.count() == partition.index())
            .toArray();
    return new Merchants(
        Arrays.stream(ranks).mapToObj(merchants::get).toList(),
        Arrays.stream(ranks)
            .mapToDouble(rank -> shares[rank] / (isDivided(rank) ? partition.count() : 1))
            .toArray());
  }

  private boolean isDivided(int rank) {
    return rank == 0 || shares[rank] >= MIN_DIVIDED_SHARE;
  }

  int getCount() {
    return merchants.size();
  }

  /** Returns these merchants' share of the run's traffic. */
  double getTotalShare() {
    return cumulativeShares[cumulativeShares.length - 1];
  }

  Merchant drawMerchant(RandomGenerator random) {
    int position = Arrays.binarySearch(cumulativeShares, random.nextDouble() * getTotalShare());
    int index = position >= 0 ? position + 1 : -position - 1;
    return merchants.get(Math.min(index, merchants.size() - 1));
  }
}
