package dev.lantern.payments.batch;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.settlement.proto.Digest;

/** Accumulates a {@link Digest}, by which two sets of transactions are compared in any order. */
public final class RunningDigest {
  private long count;
  private long hashSum;

  public RunningDigest() {}

  public RunningDigest(Digest digest) {
    this.count = digest.getCount();
    this.hashSum = digest.getHashSum();
  }

  public void addTransaction(AcquirerTransaction transaction) {
    count++;
    hashSum += Transactions.computeHash(transaction);
  }

  public Digest toDigest() {
    return Digest.newBuilder().setCount(count).setHashSum(hashSum).build();
  }
}
