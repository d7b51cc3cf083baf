package dev.lantern.common.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects BBR for a link. CUBIC, the default of most kernels, cannot carry a busy journal over 60
 * ms with 1% loss, and the standby then leaves the in-sync sets (journal/packet-and-power-loss.md).
 */
final class CongestionControl {
  private static final Logger LOG = LoggerFactory.getLogger(CongestionControl.class);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int MAX_NAME_LENGTH = 16;

  static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, MAX_NAME_LENGTH);

  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

  private CongestionControl() {}

  /** Keeps the kernel's default if it has not loaded BBR. */
  static void selectBbr(Channel channel) {
    try {
      channel.config().setOption(OPTION, encodeName("bbr"));
    } catch (ChannelException e) {
      if (!HAS_WARNED.getAndSet(true)) {
        LOG.warn(
            "Cannot use BBR, so packet loss can remove the standby: run 'modprobe tcp_bbr'", e);
      }
    }
  }

  static ByteBuffer encodeName(String name) {
    return ByteBuffer.allocate(MAX_NAME_LENGTH).put(0, name.getBytes(US_ASCII));
  }
}
