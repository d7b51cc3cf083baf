/**
 * What every node process has: its configuration, data directory, event loops and their metrics.
 */
package dev.lantern.common.node;
