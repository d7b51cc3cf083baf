/**
 * What gateways and edges run of the cluster's protocols: the lease and the mode that follow from
 * the witnesses' view, the reports to the witnesses, and requests to shard leaders.
 */
package dev.lantern.replication.gateway;
