/**
 * The admin routes, reports and metrics of settlement. {@link
 * dev.lantern.gateway.admin.settlement.SettlementRoutes} registers them; {@code
 * dev.lantern.payments.closing} closes the batches.
 */
package dev.lantern.gateway.admin.settlement;
