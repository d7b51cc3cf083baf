package dev.lantern.payments.resolution;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.shard.ShardLeader;
import java.util.function.Consumer;

/**
 * What the resolver and the void sender use of one shard leader's term.
 *
 * @param proposer appends a command to the shard's journal
 */
public record LeaderContext(
    Scheduler scheduler,
    ShardLeader leader,
    AcquirerProfiles profiles,
    CallDispatcher dispatcher,
    Consumer<ResolutionCommand> proposer) {}
