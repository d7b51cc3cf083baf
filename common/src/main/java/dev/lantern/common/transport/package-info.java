/**
 * Messaging between nodes over mutual TLS.
 *
 * <p>A loop has one one-way connection to a peer's control loop and one to its workers, whose
 * reading loop relays messages to the others. A connection starts with a plaintext {@link
 * dev.lantern.common.transport.Preamble}, which one byte acknowledges, then TLS 1.3, then {@link
 * dev.lantern.common.transport.Frames frames}. Only the connections between control loops carry
 * heartbeats; when one of those is replaced, so is every other connection to that peer.
 */
package dev.lantern.common.transport;
