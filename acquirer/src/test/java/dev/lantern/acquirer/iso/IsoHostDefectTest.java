package dev.lantern.acquirer.iso;

import static dev.lantern.acquirer.iso.SimulatorMessages.ECHO_DATA;
import static dev.lantern.acquirer.iso.SimulatorMessages.FORMAT;
import static dev.lantern.acquirer.iso.SimulatorMessages.NETWORK_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.RESPONSE_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.acquirer.iso.dialect.Dialect;
import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The open bugs with ISO 8583 hosts that differ from the simulators. */
final class IsoHostDefectTest {
  private final Path file;

  IsoHostDefectTest(@TempDir Path directory) {
    file = directory.resolve("host.yaml");
  }

  @Test
  @ExpectedToFail(
      value = "F149: a refused echo throws, which closes the connection",
      withExceptions = MultipleFailuresError.class)
  void keepsTheConnectionAfterOneRefusedEcho() throws Exception {
    EmbeddedChannel channel = new EmbeddedChannel(false, false);
    RecordingListener listener = new RecordingListener();
    IsoLink link =
        new IsoLink(channel, listener, DialectFile.SIMULATOR, CallContext.createDetached(0), null);
    link.installHandlers(channel.pipeline());
    channel.register();
    channel.writeInbound(
        FORMAT.encodeFrame(
            createMessage(810).setField(NETWORK_CODE, "001").setField(RESPONSE_CODE, "00")));
    assertThat(listener.getEvents()).containsExactly("ready");
    IsoMessage refusal =
        createMessage(810)
            .setField(NETWORK_CODE, "301")
            .setNumber(ECHO_DATA, link.writeEcho())
            .setField(RESPONSE_CODE, "96");

    Throwable failure = catchThrowable(() -> channel.writeInbound(FORMAT.encodeFrame(refusal)));

    assertAll(() -> assertThat(failure).isNull());
  }

  @Test
  @ExpectedToFail(
      value = "F149: a frame that is shorter than the header counts as corrupt",
      withExceptions = MultipleFailuresError.class)
  void skipsAKeepAliveFrameOfLengthZero() throws IOException {
    Dialect dialect = readDialect("framing: {length_bytes: 2, header: 60 01}");
    EmbeddedChannel channel =
        new EmbeddedChannel(dialect.format().getFraming().createFrameDecoder());

    Throwable failure = catchThrowable(() -> channel.writeInbound(Unpooled.copyShort(0)));

    assertAll(() -> assertThat(failure).isNull());
  }

  @Test
  @ExpectedToFail(
      value = "F127: nothing requires {part_count} in the close of a host that takes uploads",
      withExceptions = MultipleFailuresError.class)
  void refusesUploadsWithACloseThatLacksThePartCount() throws IOException {
    String line = "messages: {close_batch: {fields: {127: none, 62: \"%s\"}}}";
    assertThat(readDialect(line.formatted("{batch_id:6}{part_count:6}")).messages())
        .containsKey(MessageKind.UPLOAD_BATCH_PART);

    Throwable refusal = catchThrowable(() -> readDialect(line.formatted("{batch_id:6}")));

    assertAll(() -> assertThat(refusal).hasMessageContaining("part_count"));
  }

  @Test
  @ExpectedToFail(
      value = "dialect-host-clock: only the JSON document supplies acquirer_time_ms",
      withExceptions = MultipleFailuresError.class)
  void readsTheHostsTimeFromAResponse() {
    Dialect dialect = DialectFile.readDialect(Path.of("../examples/dialects/terminal-bcd.yaml"));
    IsoMessage response =
        new IsoMessage(dialect.format(), 510).setField(7, "0110120000").setField(39, "25");

    AcquirerResult result =
        dialect.getMessage(MessageKind.INQUIRE_BATCH).readResult(response).build();

    assertThat(result.getStatus()).isEqualTo(AcquirerResult.Status.NOT_FOUND);
    assertAll(() -> assertThat(result.getAcquirerTimeMs()).isPositive());
  }

  private Dialect readDialect(String line) throws IOException {
    return DialectFile.readDialect(Files.writeString(file, "base: simulator\n" + line));
  }
}
