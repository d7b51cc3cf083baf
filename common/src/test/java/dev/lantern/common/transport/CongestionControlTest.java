package dev.lantern.common.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
  private static final Path AVAILABLE_NAMES =
      Path.of("/proc/sys/net/ipv4/tcp_available_congestion_control");

  @Test
  void replacesTheSocketsAlgorithmWithBbrIfTheKernelHasIt() throws IOException {
    EpollSocketChannel channel = new EpollSocketChannel();
    try {
      channel.config().setOption(CongestionControl.OPTION, CongestionControl.encodeName("reno"));

      CongestionControl.selectBbr(channel);

      assertThat(new String(channel.config().getOption(CongestionControl.OPTION).array(), US_ASCII))
          .startsWith(Files.readString(AVAILABLE_NAMES).contains("bbr") ? "bbr" : "reno");
    } finally {
      channel.fd().close();
    }
  }
}
