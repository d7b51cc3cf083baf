/**
 * {@link dev.lantern.store.warmup.LeaderWarmUp} runs a shard leader's code on synthetic payments,
 * so that the JIT has compiled it before a takeover.
 */
package dev.lantern.store.warmup;
