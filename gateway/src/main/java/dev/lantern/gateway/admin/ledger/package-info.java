/**
 * The admin routes that export, check and search the ledger. {@link
 * dev.lantern.gateway.admin.ledger.LedgerRoutes} registers them.
 */
package dev.lantern.gateway.admin.ledger;
