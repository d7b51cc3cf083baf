package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.createCapture;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connector against an ISO 8583 host with behaviors that the simulators lack. */
final class IsoConnectorTest {
  private final ScriptedAcquirer server;
  private volatile List<String> responseCodes = List.of();

  IsoConnectorTest(@TempDir Path directory) throws IOException {
    server =
        new ScriptedAcquirer(
            directory,
            "e",
            pipeline ->
                pipeline.addLast(
                    IsoFields.FORMAT.getFraming().createFrameDecoder(),
                    new IsoResponder(this::getResponseCodes)));
  }

  @AfterEach
  void stopLoops() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"12 00, APPROVED", "30 00, APPROVED", "00 12, APPROVED", "12, DECLINED"})
  void approvesACaptureIfTheHostApprovesAnyCopy(String codes, Status expectedStatus) {
    responseCodes = List.of(codes.split(" ", -1));

    assertThat(server.startCall(createCapture(createOperation(), 7)).join())
        .isEqualTo(expectedStatus);
  }

  @Test
  void reportsNoRefusalOfACaptureAsALateResult() {
    List<Status> lateStatuses = new CopyOnWriteArrayList<>();
    server.loop.execute(() ->
        server.acquirers.setLateResultHandler(
            (_, _, result) -> lateStatuses.add(result.getStatus())));
    // The first response ends the call, so the others find none, as on another connection.
    responseCodes = List.of("96", "12", "00");

    assertThat(server.startCall(createCapture(createOperation(), 7)).join())
        .isEqualTo(Status.UNKNOWN);

    waitUntil("the approval arrives", () -> lateStatuses.contains(Status.APPROVED));
    assertThat(lateStatuses).containsExactly(Status.APPROVED);
  }

  private List<String> getResponseCodes(int requestType) {
    return requestType == 220 ? responseCodes : List.of("00");
  }
}
