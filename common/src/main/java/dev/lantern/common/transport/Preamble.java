package dev.lantern.common.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The first bytes of a connection: magic, protocol version, shard count and the two loop indexes.
 * It precedes TLS so that the handshake runs on the destination loop, and is repeated as the first
 * frame so that it is authenticated. The receiver acknowledges it with one byte, its format
 * version.
 */
record Preamble(int paymentShardCount, int sourceLoopIndex, int destinationLoopIndex) {
  static final int BYTES = Integer.BYTES + 4 * Short.BYTES;

  private static final int MAGIC = 0x4C_4E_54_50; // "LNTP"
  private static final int VERSION = 1;

  static Preamble decodePreamble(ByteBuf bytes) {
    if (bytes.readableBytes() < BYTES || bytes.readInt() != MAGIC) {
      throw new CorruptedFrameException("The client does not speak the peer protocol");
    }
    int version = bytes.readUnsignedShort();
    if (version != VERSION) {
      throw new CorruptedFrameException(
          "Peer protocol version=" + version + " is not the supported version=" + VERSION);
    }
    return new Preamble(
        bytes.readUnsignedShort(), bytes.readUnsignedShort(), bytes.readUnsignedShort());
  }

  ByteBuf encodePreamble() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeShort(VERSION)
        .writeShort(paymentShardCount)
        .writeShort(sourceLoopIndex)
        .writeShort(destinationLoopIndex);
  }
}
