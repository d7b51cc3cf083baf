package dev.lantern.simulation.check;

import dev.lantern.payments.proto.Operation;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The events of a schedule that limit what the product can promise. Times are Unix milliseconds.
 */
public final class FaultHistory {
  private record Interval(long startMs, long endMs) {}

  private final List<Interval> disruptions = new ArrayList<>();
  private final Map<ModelAcquirer, List<Interval>> outagesByAcquirer = new HashMap<>();
  private final Set<String> abandonedKeys = new HashSet<>();
  private final Set<Long> abandonedPayments = new HashSet<>();
  private final Set<ModelTransaction> voidsByOperator = new HashSet<>();
  private final Set<Long> readmittedReferences = new HashSet<>();
  private final List<Operation> refundRequests = new ArrayList<>();
  private final List<Long> cutoffTimesMs = new ArrayList<>();
  private Interval gap = new Interval(0, 0);
  private long firstCloseMs = Long.MAX_VALUE;

  /** Records a period in which no node may have been able to work with an acquirer. */
  public void addDisruption(long startMs, long endMs) {
    disruptions.add(new Interval(startMs, endMs));
  }

  /** Records a period in which {@code acquirer} did not answer some of its calls. */
  public void addOutage(ModelAcquirer acquirer, long startMs, long endMs) {
    outagesByAcquirer
        .computeIfAbsent(acquirer, _ -> new ArrayList<>())
        .add(new Interval(startMs, endMs));
  }

  /** Records that a restore lost some or all of what happened in this period. */
  public void setGap(long startMs, long endMs) {
    gap = new Interval(startMs, endMs);
  }

  long getRestoreTimeMs() {
    return gap.endMs();
  }

  /**
   * Records a request that had no answer at a restore, so that any outcome is right for it. {@code
   * paymentReference} is 0 for a new payment.
   */
  public void abandonRequest(String key, long paymentReference) {
    abandonedKeys.add(key);
    abandonedPayments.add(paymentReference);
  }

  /** Records that the restored ledger admitted a merchant's retry as a new operation. */
  public void addReadmission(long reference) {
    readmittedReferences.add(reference);
  }

  boolean isReadmission(long reference) {
    return readmittedReferences.contains(reference);
  }

  /** Records a merchant's request for a refund from before the restore. */
  public void addRefundRequest(Operation request) {
    refundRequests.add(request);
  }

  /**
   * Returns whether the first request under the key of {@code retry} may have refunded {@code
   * amount}. A request for the remainder may have refunded any amount that no other request names.
   */
  boolean mayHaveRefunded(Operation retry, long amount) {
    return amount == retry.getAmount()
        || (isRemainderRequest(retry)
            && findRefundRequests(retry).noneMatch(request -> request.getAmount() == amount));
  }

  /** Counts the other keys that ask for the same amount of the same payment as {@code retry}. */
  long countOtherRefundKeys(Operation retry) {
    return findRefundRequests(retry)
        .filter(other -> !other.getIdempotencyKey().equals(retry.getIdempotencyKey()))
        .filter(other ->
            other.getAmount() == retry.getAmount()
                || (other.getAmount() == 0 && isRemainderRequest(retry)))
        .count();
  }

  private boolean isRemainderRequest(Operation refund) {
    return findRefundRequests(refund)
        .filter(request -> request.getIdempotencyKey().equals(refund.getIdempotencyKey()))
        .anyMatch(request -> request.getAmount() == 0);
  }

  private Stream<Operation> findRefundRequests(Operation refund) {
    return refundRequests.stream()
        .filter(request -> request.getPaymentReference() == refund.getPaymentReference());
  }

  public void addVoidByOperator(ModelTransaction transaction) {
    voidsByOperator.add(transaction);
  }

  boolean isVoidedByOperator(ModelTransaction transaction) {
    return voidsByOperator.contains(transaction);
  }

  /** Records that a drain or a close on command may start at {@code timeMs}. */
  public void addCloseRequest(long timeMs) {
    firstCloseMs = Math.min(firstCloseMs, timeMs);
  }

  boolean isAfterFirstClose(long timeMs) {
    return timeMs >= firstCloseMs;
  }

  public void addCutoff(long timeMs) {
    cutoffTimesMs.add(timeMs);
  }

  /** Returns the cutoff within a minute after {@code timeMs}, or else {@code timeMs}. */
  long getDeadlineMs(long timeMs) {
    return cutoffTimesMs.stream()
        .filter(cutoffMs -> timeMs <= cutoffMs && cutoffMs - timeMs < 60_000)
        .findFirst()
        .orElse(timeMs);
  }

  boolean isAbandoned(String key, long paymentReference) {
    return abandonedKeys.contains(key) || abandonedPayments.contains(paymentReference);
  }

  /**
   * Returns the length of the longest part of a period that has no disruption, no outage of {@code
   * acquirer} and none of {@code failureTimesMs}. The time after {@code settledAtMs} counts as free
   * of faults, because no later fault can have caused the settlement.
   */
  long findLongestFaultFreeMs(
      ModelAcquirer acquirer,
      Collection<Long> failureTimesMs,
      long startMs,
      long endMs,
      long settledAtMs) {
    List<Interval> faults = new ArrayList<>(disruptions);
    faults.addAll(outagesByAcquirer.getOrDefault(acquirer, List.of()));
    failureTimesMs.forEach(timeMs -> faults.add(new Interval(timeMs, timeMs)));
    faults.removeIf(fault -> fault.startMs() > settledAtMs);
    faults.replaceAll(fault -> new Interval(fault.startMs(), Math.min(fault.endMs(), settledAtMs)));
    faults.add(new Interval(endMs, endMs));
    faults.sort(Comparator.comparingLong(Interval::startMs));
    long longestMs = 0;
    long freeFromMs = startMs;
    for (Interval fault : faults) {
      longestMs = Math.max(longestMs, Math.min(fault.startMs(), endMs) - freeFromMs);
      freeFromMs = Math.max(freeFromMs, fault.endMs());
    }
    return longestMs;
  }

  public boolean overlapsGap(long startMs, long endMs) {
    return gap.startMs() <= endMs && startMs <= gap.endMs();
  }
}
