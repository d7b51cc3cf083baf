/**
 * The files in which a run records its requests and faults for {@code dev.lantern.sandbox.verify}.
 * {@code HistoryFormat} has the layout of a history.
 */
package dev.lantern.sandbox.history;
