/**
 * The choice of a new payment's acquirer. {@link dev.lantern.acquirer.routing.WeightedRouter} draws
 * by weight from those that can take it, and {@link dev.lantern.acquirer.routing.AcquirerHealth}
 * lowers the weights of the slow and the failing ones.
 */
package dev.lantern.acquirer.routing;
