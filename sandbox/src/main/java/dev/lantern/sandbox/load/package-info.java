/**
 * The open-loop load generator. A {@link dev.lantern.sandbox.load.LoadRun} starts the workers, and
 * each {@code LoadWorker} acts as a share of the merchants.
 */
package dev.lantern.sandbox.load;
