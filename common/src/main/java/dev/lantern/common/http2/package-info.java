/**
 * Lantern's HTTP/2 codec. {@link dev.lantern.common.http2.Http2Endpoint} has what the client's and
 * the server's end of a connection share.
 */
package dev.lantern.common.http2;
