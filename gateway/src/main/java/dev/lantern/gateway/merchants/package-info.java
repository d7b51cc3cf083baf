/**
 * The admin routes for merchants and their API keys. {@link
 * dev.lantern.gateway.merchants.MerchantRoutes} registers them.
 */
package dev.lantern.gateway.merchants;
