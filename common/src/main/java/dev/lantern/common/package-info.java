/**
 * Helpers that several modules use: JSON, checksums, durable file writes and fatal errors. {@link
 * dev.lantern.common.OperationException} is the failure that commands print to an operator.
 */
package dev.lantern.common;
