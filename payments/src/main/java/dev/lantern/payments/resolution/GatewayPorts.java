package dev.lantern.payments.resolution;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;

/** What recovery and settlement use of one gateway worker loop. */
public record GatewayPorts(
    Scheduler scheduler,
    Topology topology,
    ShardClient shardClient,
    Lease lease,
    AcquirerPort acquirerPort,
    OperationSubmitter submitter) {}
