package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Revision;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the revisions of a PaymentIntent. Each has a second slot in the key index, under its root
 * and its number, so a PaymentIntent has no mutable state and an abandoned one is only history.
 */
final class RevisionIndex {
  private final ShardStorage storage;
  private final OperationTable operations;
  private final KeyHash keyHash = new KeyHash();

  RevisionIndex(ShardStorage storage, OperationTable operations) {
    this.storage = storage;
    this.operations = operations;
  }

  /** Returns the last revision of {@code root}, or {@code root} if it has none or is no root. */
  Operation findLatestRevision(Operation root) {
    if (root.hasRevision() || !Revisions.isUnpaid(root)) {
      return root;
    }
    // An exponential search for a missing number, and then a binary search below it.
    Operation latest = root;
    int foundNumber = 0;
    int missingNumber = Integer.MAX_VALUE;
    while (foundNumber + 1 < missingNumber && Revisions.isUnpaid(latest)) {
      int number =
          missingNumber == Integer.MAX_VALUE
              ? Math.max(1, 2 * foundNumber)
              : (foundNumber + missingNumber) / 2;
      if (probeRevision(root.getReference(), number).operation() instanceof Operation found) {
        latest = found;
        foundNumber = number;
      } else {
        missingNumber = number;
      }
    }
    return latest;
  }

  /** Returns {@code root} and its revisions, oldest first. */
  List<Operation> listRevisions(Operation root) {
    List<Operation> revisions = new ArrayList<>(List.of(root));
    int latestNumber = findLatestRevision(root).getRevision().getNumber();
    for (int number = 1; number <= latestNumber; number++) {
      if (probeRevision(root.getReference(), number).operation() instanceof Operation found) {
        revisions.add(found);
      }
    }
    return revisions;
  }

  /** Returns the slot that holds {@code revision}, or else the free one. */
  long findSlot(Revision revision) {
    return probeRevision(revision.getRootReference(), revision.getNumber()).slot();
  }

  private OperationTable.KeySlot probeRevision(long rootReference, int number) {
    ByteBuffer key =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(rootReference).putInt(number);
    // No merchant has the number 0, so none can choose a key with the same hash.
    for (long slot = keyHash.hashKey(0, ByteString.copyFrom(key.flip())); ; slot++) {
      long sequence = storage.findIndexEntryAfter(slot, References.getSequence(rootReference));
      if (sequence == ShardStorage.NO_SEQUENCE) {
        return new OperationTable.KeySlot(slot, null);
      }
      if (operations.findUnexpiredOperation(sequence) instanceof Operation operation
          && operation.getRevision().getRootReference() == rootReference
          && operation.getRevision().getNumber() == number) {
        return new OperationTable.KeySlot(slot, operation);
      }
    }
  }
}
