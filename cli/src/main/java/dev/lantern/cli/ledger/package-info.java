/** {@code lantern ledger}, a client of the routes in {@code dev.lantern.gateway.ledger}. */
package dev.lantern.cli.ledger;
