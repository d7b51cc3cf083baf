/**
 * The process of a witness. {@link dev.lantern.witness.WitnessProcess} gives the deterministic
 * {@link dev.lantern.replication.witness.WitnessNode} its file, probes, admin routes and console.
 */
package dev.lantern.witness;
