/**
 * Renders, signs and posts webhook events, on a thread of its own. {@code
 * dev.lantern.payments.webhook} decides what is sent and when.
 */
package dev.lantern.gateway.webhook;
