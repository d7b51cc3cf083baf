package dev.lantern.replication.shard;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import java.util.function.Consumer;

/** What the shard replicas of one worker loop share. */
record LoopContext(
    Member self,
    Topology topology,
    ReplicationSettings settings,
    Scheduler scheduler,
    Network network,
    Rpc rpc,
    SnapshotActivity snapshotActivity,
    Consumer<MembershipChange> witness) {}
