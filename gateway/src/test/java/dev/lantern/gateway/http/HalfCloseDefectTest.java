package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class HalfCloseDefectTest {
  @Test
  @ExpectedToFail(
      value = "F169: the end of input closes the connection",
      withExceptions = MultipleFailuresError.class)
  void respondsToAClientThatHasClosedItsSendingDirection(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (EchoServer server = new EchoServer(directory, 1, HttpLimits.createDefaults(1));
        SSLSocket socket = server.openSocket("http/1.1")) {
      assertThat(socket.getSession().getProtocol()).isEqualTo("TLSv1.3");
      socket
          .getOutputStream()
          .write("POST /defer HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
      for (int count = 0; count < 3_000 && server.deferredResponses.isEmpty(); count++) {
        Thread.sleep(10);
      }
      assertThat(server.deferredResponses).hasSize(1);

      socket.shutdownOutput();
      // The response is withheld until the server has closed the connection, or for 2 s.
      socket.setSoTimeout(2_000);
      Throwable timeout = catchThrowable(() -> socket.getInputStream().read());
      assertAll(() ->
          assertThat(timeout)
              .as("the connection stays open")
              .isInstanceOf(SocketTimeoutException.class));

      socket.setSoTimeout(30_000);
      server.deferredResponses.remove().run();
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");
    }
  }
}
