/**
 * The gateway's side of operations and queries. {@link dev.lantern.payments.client.PaymentClient}
 * obtains an intent, sends it once and commits its result.
 */
package dev.lantern.payments.client;
