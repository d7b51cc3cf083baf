/**
 * {@link dev.lantern.gateway.warmup.WarmUp} serves synthetic payments through a second instance of
 * the request path, so that the JIT has compiled it before a takeover.
 */
package dev.lantern.gateway.warmup;
