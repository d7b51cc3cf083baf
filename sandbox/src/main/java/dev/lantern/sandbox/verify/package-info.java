/**
 * Compares the merchants' history, the acquirers' records and the ledger. {@link
 * dev.lantern.sandbox.verify.Check} lists the promises, and {@link
 * dev.lantern.sandbox.verify.Verifier} checks them.
 */
package dev.lantern.sandbox.verify;
