package dev.lantern.acquirer.iso;

import static dev.lantern.acquirer.iso.SimulatorMessages.APPROVAL_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.DOCUMENT;
import static dev.lantern.acquirer.iso.SimulatorMessages.FORMAT;
import static dev.lantern.acquirer.iso.SimulatorMessages.RESPONSE_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.TRANSACTION_ID;
import static dev.lantern.acquirer.iso.SimulatorMessages.createMessage;
import static dev.lantern.acquirer.iso.SimulatorMessages.decodeResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import io.netty.buffer.Unpooled;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JacksonException;

/** Searches for a response that is misread. {@link IsoMessageTest} has the seeded properties. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class IsoFuzzTest {
  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "3m")
  void decodesOrRefusesAnyResponse(byte[] frame) {
    if (frame == null) {
      return;
    }
    IsoMessage response;
    AcquirerResult result;
    try {
      response = FORMAT.decodeMessage(Unpooled.wrappedBuffer(frame));
      result = decodeResult(response).build();
    } catch (IllegalArgumentException | JacksonException expected) {
      return;
    }
    assertThat(result.getStatus()).isNotEqualTo(AcquirerResult.Status.NOT_SENT);
    if (result.getStatus() == AcquirerResult.Status.APPROVED) {
      assertThat(result.getTransactionId()).isNotZero();
    }
    if (result.getStatus() == AcquirerResult.Status.APPROVED && response.getType() < 320) {
      assertThat(response.getField(RESPONSE_CODE)).isEqualTo("00");
      assertThat(AcquirerReferences.formatApprovalCode(result.getApprovalCode()).strip())
          .isEqualToIgnoringCase(response.getField(APPROVAL_CODE).strip());
    }
  }

  static Stream<Arguments> createSeedInputs() {
    String document =
        """
        {"status":"approved","transaction_id":7,"approval_code":"A1B2C3","time_ms":1,"has_more":true,\
        "transactions":[{"kind":"sale","reference":"00000000LFMX","transaction_id":7,"amount":5,\
        "currency":"usd"}],"totals":[{"currency":"usd","charge_count":1,"charge_amount":5}]}\
        """;
    return Stream.of(
            createMessage(210).setField(APPROVAL_CODE, "A1B2  ").setNumber(TRANSACTION_ID, 7),
            createMessage(430),
            createMessage(610).setField(DOCUMENT, document))
        .map(message -> message.setField(RESPONSE_CODE, "00"))
        .map(message -> Arguments.of((Object) IsoMessageTest.encodeFrame(message)));
  }
}
