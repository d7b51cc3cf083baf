package dev.lantern.payments.shard;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ShardCommand;
import java.util.List;

/**
 * Loads the intents that an entry's commands read into the CPU cache, and changes nothing.
 *
 * <p>An intent has left the cache by the time of its result, and reading it takes a chain of about
 * five dependent misses. Each loop here follows one link of every chain, so that the misses of
 * different intents overlap. See journal/store-cache-misses.md.
 */
final class IntentPrefetcher {
  private final OperationTable operations;

  /** Written only so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  IntentPrefetcher(OperationTable operations) {
    this.operations = operations;
  }

  void prefetchIntents(List<ShardCommand> commands) {
    long[] references = new long[commands.size()];
    int resultCount = 0;
    for (ShardCommand command : commands) {
      if (command.hasResult()) {
        references[resultCount++] = command.getResult().getReference();
      }
    }
    OpenOperation[] openOperations = new OpenOperation[resultCount];
    int openCount = 0;
    for (int index = 0; index < resultCount; index++) {
      OpenOperation open = operations.findOpenOperation(references[index]);
      if (open != null) {
        openOperations[openCount++] = open;
      }
    }
    Operation[] intents = new Operation[openCount];
    for (int index = 0; index < openCount; index++) {
      intents[index] = openOperations[index].getIntent();
    }
    long sum = 0;
    for (Operation intent : intents) {
      sum += intent.getMerchant() + intent.getAttemptId() + intent.getOutcomeValue();
    }
    for (Operation intent : intents) {
      sum += intent.getIdempotencyKey().size() + intent.getFingerprint().size();
      sum += intent.getEncryptedCard().size() + intent.getDetails().size();
    }
    checksum = sum;
  }
}
