/** Cards in the clear, and their encryption before they leave the gateway. */
package dev.lantern.gateway.card;
