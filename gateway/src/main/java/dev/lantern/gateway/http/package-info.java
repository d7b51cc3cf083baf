/**
 * The merchants' side of a connection: TLS, HTTP/1.1 and HTTP/2, and the limits on what a client
 * can make a process hold. Every class but {@link dev.lantern.gateway.http.MerchantListener}
 * belongs to one event loop.
 */
package dev.lantern.gateway.http;
