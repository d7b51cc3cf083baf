/** Decodes forms and JSON into one tree of parameters, and computes its fingerprint. */
package dev.lantern.gateway.parameters;
