package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;

/**
 * The TLS contexts of a merchant port.
 *
 * @param localContext serves any client, with ticket keys that never leave this process
 * @param sharedContext serves only TLS 1.3, with ticket keys that other nodes share
 */
public record MerchantTls(SslContext localContext, SslContext sharedContext) {
  /** The headers of the record and of the message, the legacy version and the random bytes. */
  private static final int SESSION_ID_OFFSET = 5 + 4 + 2 + 32;

  private static final int SUPPORTED_VERSIONS_EXTENSION = 43;
  private static final int TLS_1_3 = 0x0304;

  /** Returns the context for a connection whose first read is {@code input}. */
  SslContext selectContext(ByteBuf input) {
    try {
      return offersTls13(input.slice()) ? sharedContext : localContext;
    } catch (IndexOutOfBoundsException incomplete) {
      // The local context judges the message. The client loses only a resumption.
      return localContext;
    }
  }

  /** Reads a ClientHello as far as its list of versions (RFC 8446, 4.1.2 and 4.2.1). */
  private static boolean offersTls13(ByteBuf hello) {
    hello.skipBytes(SESSION_ID_OFFSET);
    hello.skipBytes(hello.readUnsignedByte());
    // The cipher suites, and then the compression methods.
    hello.skipBytes(hello.readUnsignedShort());
    hello.skipBytes(hello.readUnsignedByte());
    ByteBuf extensions = hello.readSlice(hello.readUnsignedShort());
    while (extensions.isReadable()) {
      int type = extensions.readUnsignedShort();
      ByteBuf content = extensions.readSlice(extensions.readUnsignedShort());
      if (type == SUPPORTED_VERSIONS_EXTENSION) {
        ByteBuf versions = content.readSlice(content.readUnsignedByte());
        while (versions.isReadable()) {
          if (versions.readUnsignedShort() == TLS_1_3) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
