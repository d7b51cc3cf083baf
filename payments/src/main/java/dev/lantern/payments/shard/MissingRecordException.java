package dev.lantern.payments.shard;

import dev.lantern.payments.operation.References;

/** The shard's state names an operation that has no record. The storage itself has not failed. */
public final class MissingRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long reference;

  public MissingRecordException(long reference) {
    super("shard=" + References.getShard(reference) + " has no record of reference=" + reference);
    this.reference = reference;
  }

  long getReference() {
    return reference;
  }
}
