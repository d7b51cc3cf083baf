/**
 * Resolves operations in doubt, and sends voids and deferred operations. On a shard leader the
 * {@link dev.lantern.payments.resolution.Resolver} and the {@link
 * dev.lantern.payments.resolution.VoidSender} choose the calls, and on a gateway a {@link
 * dev.lantern.payments.resolution.RateLimitedSender} sends them. See docs/payments.md.
 */
package dev.lantern.payments.resolution;
