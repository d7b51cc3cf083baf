/**
 * The acquirer protocol of JSON over HTTP/2. {@link dev.lantern.acquirer.http.HttpLink} runs it on
 * one connection.
 */
package dev.lantern.acquirer.http;
