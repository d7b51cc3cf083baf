/** The errors of the merchant API, and the reasons for which a node refuses a request. */
package dev.lantern.gateway.errors;
