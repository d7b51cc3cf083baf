/**
 * What every role shares of the cluster's state: the link to the witnesses, the format version and
 * the agreed settings.
 */
package dev.lantern.replication.cluster;
