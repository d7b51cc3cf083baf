/**
 * The merchant API's endpoints. {@link dev.lantern.gateway.api.MerchantApi} authenticates, admits,
 * decodes and routes a request, and its endpoint validates it and submits an operation or a query.
 */
package dev.lantern.gateway.api;
