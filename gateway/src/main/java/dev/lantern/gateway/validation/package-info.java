/** The rules for the parameters of payments and payment methods. */
package dev.lantern.gateway.validation;
