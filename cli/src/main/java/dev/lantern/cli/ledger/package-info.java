/** {@code lantern ledger}, a client of the routes in {@code dev.lantern.gateway.admin.ledger}. */
package dev.lantern.cli.ledger;
