/**
 * {@link dev.lantern.cli.merchant.MerchantCommand}, which manages merchants and their API keys, and
 * its CSV import. See docs/operations.md.
 */
package dev.lantern.cli.merchant;
