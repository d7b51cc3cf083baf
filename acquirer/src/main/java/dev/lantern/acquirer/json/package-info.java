/**
 * The bodies of the JSON acquirer protocol. {@link dev.lantern.acquirer.json.JsonCodec} translates
 * calls and results.
 */
package dev.lantern.acquirer.json;
