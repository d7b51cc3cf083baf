/**
 * What protocol code may use of its environment. It gets time, randomness and messages only from a
 * {@link dev.lantern.common.runtime.Scheduler} and a {@link dev.lantern.common.runtime.Network}, so
 * the simulator can run it deterministically.
 */
package dev.lantern.common.runtime;
