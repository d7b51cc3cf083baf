/**
 * Detection of a slow component among its peers.
 *
 * <p>A caller records its work at each peer in a {@link dev.lantern.common.health.PeerSignal}. It
 * periodically passes the signals' values, or values that other nodes have reported, to an {@link
 * dev.lantern.common.health.OutlierDetector}, and moves work by the weights. Time is always an
 * argument, and each object belongs to one loop.
 */
package dev.lantern.common.health;
