/**
 * The admin routes for merchants and their API keys. {@link
 * dev.lantern.gateway.admin.merchants.MerchantRoutes} registers them.
 */
package dev.lantern.gateway.admin.merchants;
