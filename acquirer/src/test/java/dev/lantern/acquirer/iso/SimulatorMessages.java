package dev.lantern.acquirer.iso;

import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.Map;
import java.util.Objects;

/** Messages in the simulators' dialect. */
final class SimulatorMessages {
  static final WireFormat FORMAT = DialectFile.SIMULATOR.format();
  static final int CARD_NUMBER = 2;
  static final int PROCESSING_CODE = 3;
  static final int AMOUNT = 4;
  static final int STAN = 11;
  static final int RETRIEVAL_REFERENCE = 37;
  static final int APPROVAL_CODE = 38;
  static final int RESPONSE_CODE = 39;
  static final int TERMINAL_ID = 41;
  static final int ECHO_DATA = 59;
  static final int TRANSACTION_ID = 62;
  static final int NETWORK_DATA = 63;
  static final int NETWORK_CODE = 70;
  static final int DOCUMENT = 127;

  private static final Map<Integer, MessageKind> KINDS_BY_RESPONSE_TYPE =
      Map.of(
          110,
          MessageKind.AUTHORIZATION,
          210,
          MessageKind.SALE,
          230,
          MessageKind.CAPTURE,
          430,
          MessageKind.REVERSAL,
          510,
          MessageKind.CLOSE_BATCH,
          610,
          MessageKind.INQUIRY);

  private SimulatorMessages() {}

  static IsoMessage createMessage(int type) {
    return new IsoMessage(FORMAT, type);
  }

  /** Returns the request for {@code call}, under the call id 7. */
  static IsoMessage encodeCall(AcquirerCall call, long nowMs) {
    return DialectFile.SIMULATOR
        .getMessage(MessageKind.ofCall(call))
        .createRequest(call, 7, CallContext.createDetached(nowMs));
  }

  static AcquirerResult.Builder decodeResult(IsoMessage response) {
    MessageKind kind =
        response.getUncheckedField(PROCESSING_CODE).equals("200000")
            ? MessageKind.REFUND
            : Objects.requireNonNullElse(
                KINDS_BY_RESPONSE_TYPE.get(response.getType()), MessageKind.SALE);
    return DialectFile.SIMULATOR.getMessage(kind).readResult(response);
  }
}
