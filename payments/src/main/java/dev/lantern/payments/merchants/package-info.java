/**
 * Merchants and their API keys. The {@link dev.lantern.payments.merchants.SystemShard} replicates
 * them, and each gateway has a copy in a {@link dev.lantern.payments.merchants.MerchantDirectory}.
 */
package dev.lantern.payments.merchants;
