/**
 * The sandbox's network: a proxy that delays and cuts links, and the load balancers. {@link
 * dev.lantern.sandbox.network.NetworkProcess} runs both.
 */
package dev.lantern.sandbox.network;
