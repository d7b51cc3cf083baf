/**
 * The requests, responses and errors of the merchant API, as edges and gateways exchange them. It
 * depends on no other package of this module.
 */
package dev.lantern.gateway.request;
