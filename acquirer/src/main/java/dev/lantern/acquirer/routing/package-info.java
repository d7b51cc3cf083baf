/**
 * The choice of a new payment's acquirer. {@link dev.lantern.acquirer.routing.WeightedRouter} draws
 * by weight from those that can take it.
 */
package dev.lantern.acquirer.routing;
