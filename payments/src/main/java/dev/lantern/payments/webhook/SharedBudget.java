package dev.lantern.payments.webhook;

/**
 * A capacity that all merchants share. An endpoint may take more only while its own usage plus its
 * merchant's is below what is still free. One merchant thus gets at most half, and however many
 * take all they can, those that use little find room.
 */
final class SharedBudget {
  /** What one merchant uses, or one endpoint of a merchant. */
  static final class Usage {
    private long amount;
  }

  private final long capacity;
  private long usedAmount;

  SharedBudget(long capacity) {
    this.capacity = capacity;
  }

  long getUsedAmount() {
    return usedAmount;
  }

  long getFreeAmount() {
    return capacity - usedAmount;
  }

  /** Returns whether an endpoint may take more, if the free amount were {@code freeAmount}. */
  static boolean isWithinShare(Usage merchant, Usage endpoint, long freeAmount) {
    return merchant.amount + endpoint.amount < freeAmount;
  }

  /** Records that an endpoint takes {@code amount}, or returns it if it is negative. */
  void addUsage(Usage merchant, Usage endpoint, long amount) {
    merchant.amount += amount;
    endpoint.amount += amount;
    usedAmount += amount;
  }
}
