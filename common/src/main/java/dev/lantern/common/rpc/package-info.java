/** Requests and responses on top of one-way messaging, with one instance for each event loop. */
package dev.lantern.common.rpc;
