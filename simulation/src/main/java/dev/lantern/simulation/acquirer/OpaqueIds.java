package dev.lantern.simulation.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;

/** Gives every transaction id a text, which each call that names the id must repeat. */
final class OpaqueIds {
  private OpaqueIds() {}

  static void addTexts(AcquirerResult.Builder result) {
    result.setTransactionText(formatText(result.getTransactionId()));
    result
        .getTransactionsBuilderList()
        .forEach(line -> line.setTransactionText(formatText(line.getTransactionId())));
  }

  static void checkTexts(AcquirerCall call) {
    checkText(
        call,
        call.getCapture().getAuthorizationTransactionId(),
        call.getCapture().getAuthorizationTransactionText());
    checkText(
        call,
        call.getRefund().getChargeTransactionId(),
        call.getRefund().getChargeTransactionText());
    checkText(call, call.getReverse().getTransactionId(), call.getReverse().getTransactionText());
    call.getUploadBatchPart()
        .getItemsList()
        .forEach(line -> checkText(call, line.getTransactionId(), line.getTransactionText()));
  }

  private static void checkText(AcquirerCall call, long id, String text) {
    if (!text.equals(formatText(id))) {
      throw new IllegalStateException(
          "A call of kind="
              + call.getKindCase()
              + " names transactionId="
              + id
              + " by text='"
              + text
              + "'");
    }
  }

  private static String formatText(long id) {
    return id == 0 ? "" : "tx-" + id;
  }
}
