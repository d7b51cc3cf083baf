/**
 * Consensus among the three witnesses on the cluster's state. {@link
 * dev.lantern.replication.consensus.WitnessGroup} is one member.
 */
package dev.lantern.replication.consensus;
