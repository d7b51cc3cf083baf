/** The relay, which sends payments to acquirers from outside both sites (A1 to A4). */
package dev.lantern.payments.relay;
