/**
 * What a gateway does with a request in each of its modes: serve it, hold it until the lease
 * arrives, forward it to the other site, or refuse it.
 */
package dev.lantern.gateway.dispatch;
