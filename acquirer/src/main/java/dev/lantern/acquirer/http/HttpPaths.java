package dev.lantern.acquirer.http;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import io.netty.util.AsciiString;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The resources of the JSON protocol. Every request is a POST. */
public final class HttpPaths {
  private static final Map<KindCase, AsciiString> PATHS =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(KindCase.AUTHORIZE, AsciiString.cached("/v1/authorizations")),
              Map.entry(KindCase.CAPTURE, AsciiString.cached("/v1/captures")),
              Map.entry(KindCase.REFUND, AsciiString.cached("/v1/refunds")),
              Map.entry(KindCase.INQUIRE, AsciiString.cached("/v1/inquiries")),
              Map.entry(KindCase.REVERSE, AsciiString.cached("/v1/reversals")),
              Map.entry(KindCase.LIST_TRANSACTIONS, AsciiString.cached("/v1/transactions/list")),
              Map.entry(KindCase.UPLOAD_BATCH_PART, AsciiString.cached("/v1/batches/upload")),
              Map.entry(KindCase.CLOSE_BATCH, AsciiString.cached("/v1/batches/close")),
              Map.entry(KindCase.INQUIRE_BATCH, AsciiString.cached("/v1/batches/status")),
              Map.entry(KindCase.LIST_SETTLED, AsciiString.cached("/v1/batches/report")),
              Map.entry(KindCase.LIST_DISPUTES, AsciiString.cached("/v1/disputes/list"))));

  /** A path of its own, so that no host takes the call for a full reversal. */
  private static final AsciiString PARTIAL_REVERSAL_PATH =
      AsciiString.cached("/v1/partial_reversals");

  private HttpPaths() {}

  static AsciiString getPath(AcquirerCall call) {
    if (call.getReverse().getRemainingAmount() > 0) {
      return PARTIAL_REVERSAL_PATH;
    }
    KindCase kind = call.getKindCase();
    AsciiString path = PATHS.get(kind);
    if (path == null) {
      throw new IllegalArgumentException("No path for kind=" + kind);
    }
    return path;
  }

  /** Returns the kind of call that {@code path} takes, or KIND_NOT_SET. */
  public static KindCase findKind(@Nullable CharSequence path) {
    for (Map.Entry<KindCase, AsciiString> entry : PATHS.entrySet()) {
      if (entry.getValue().contentEquals(path)) {
        return entry.getKey();
      }
    }
    return PARTIAL_REVERSAL_PATH.contentEquals(path) ? KindCase.REVERSE : KindCase.KIND_NOT_SET;
  }
}
