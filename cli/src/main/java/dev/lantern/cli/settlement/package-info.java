/**
 * {@link dev.lantern.cli.settlement.SettlementCommand}, a client of the routes in {@code
 * dev.lantern.gateway.admin.settlement}. See docs/settlement.md.
 */
package dev.lantern.cli.settlement;
