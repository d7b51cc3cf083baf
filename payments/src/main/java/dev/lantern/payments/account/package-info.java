/**
 * What one shard keeps for each merchant: its funds and its listings. {@link
 * dev.lantern.payments.account.MerchantAccounts} caches them between checkpoints.
 */
package dev.lantern.payments.account;
