package dev.lantern.gateway.edge;

/**
 * Bounds the attempts that one edge loop repeats because their gateway is silent. It may repeat all
 * its open calls once, as the loss of a gateway requires, and after that a fifth of its new calls.
 * Gateways that stall in turn would otherwise pass one backlog back and forth.
 */
final class ReplayBudget {
  private static final double REPLAYS_PER_NEW_CALL = 0.2;

  /** The debt of a busy period must not outlast it for long. */
  private static final int MAX_DEBT_PER_OPEN_CALL = 4;

  private double debt;

  void recordNewCall() {
    debt = Math.max(0, debt - REPLAYS_PER_NEW_CALL);
  }

  void limitDebt(int openCallCount) {
    debt = Math.min(debt, MAX_DEBT_PER_OPEN_CALL * openCallCount);
  }

  boolean tryAcquire(int replayCount, int openCallCount) {
    boolean isGranted = debt < openCallCount;
    debt += isGranted ? replayCount : 0;
    return isGranted;
  }
}
