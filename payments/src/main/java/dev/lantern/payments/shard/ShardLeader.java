package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.replication.shard.Leadership;

/**
 * What settlement may ask of a payment shard's leader. Proposals are applied in order, and their
 * callbacks run right after they are applied, or never if the term ends first.
 */
public interface ShardLeader {
  /** Returns the term's view, reads and handlers. Commands go through this interface instead. */
  Leadership getLeadership();

  /** Returns the scheduler for the term's timers. */
  Scheduler getScheduler();

  /** Runs {@code read} when the {@link BulkReadQueue} allows, or never if the term ends first. */
  void submitBulkRead(Runnable read);

  /** Proposes a command for {@link SettlementState#applyCommand}. */
  void proposeCommand(ByteString command, Runnable onApplied);

  /**
   * Proposes an APPROVED or DECLINED result that resolution found. The first decision wins (P2).
   * Each approval in {@code result} that the operation does not adopt is recorded as a stray.
   */
  void proposeResult(long reference, AcquirerResult result, Runnable onApplied);
}
