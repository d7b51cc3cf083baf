package dev.lantern.acquirer.iso.dialect;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.CardChecks;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Translates the response to one kind of request. Malformed input throws IllegalArgumentException.
 */
final class ResponseReader {
  /** The values that a dialect can locate under {@code read}. */
  enum Value {
    RESPONSE_CODE,
    REFERENCE,
    AMOUNT,
    APPROVAL_CODE,
    TRANSACTION_ID,
    NETWORK_TRANSACTION_ID,
    NETWORK_RESPONSE_CODE,
    ADVICE_CODE,
    CVC_CHECK,
    ADDRESS_LINE_CHECK,
    POSTAL_CODE_CHECK,
    TRANSACTIONS,
    TOTALS,
    NEXT_CURSOR,
    HAS_MORE,
    DOCUMENT
  }

  private final MessageKind kind;
  private final Map<String, CodeMeaning> meanings;
  private final Rows rows;
  private final Map<Value, FieldReader> readers = new EnumMap<>(Value.class);

  ResponseReader(
      MessageKind kind,
      YamlNode section,
      Map<String, CodeMeaning> meanings,
      Rows rows,
      WireFormat format) {
    this.kind = kind;
    this.meanings = meanings;
    this.rows = rows;
    section
        .getEntries()
        .forEach((name, node) -> {
          Value value = node.parseConstant(name, Value.class);
          node.require(
              value != Value.TRANSACTIONS || rows.transaction() != null,
              "this needs rows.transaction");
          node.require(value != Value.TOTALS || rows.total() != null, "this needs rows.total");
          readers.put(value, FieldReader.parseReader(node, format));
        });
  }

  /** Refuses a definition under which no response could complete its call. */
  void checkDefinition(YamlNode message) {
    boolean hasDocument = readers.containsKey(Value.DOCUMENT);
    message.require(
        !hasDocument || !(kind.isOperation() || kind.isReversal() || kind.isNetworkManagement()),
        "only inquiries and batch messages can read a document");
    for (Value value : hasDocument ? List.of(Value.RESPONSE_CODE) : getRequiredValues()) {
      message.require(readers.containsKey(value), "read lacks " + YamlNode.formatConstant(value));
    }
    message.require(
        hasDocument || meanings.values().stream().anyMatch(meaning -> !meaning.isFailure()),
        "codes lacks a result of this message");
  }

  long readReference(IsoMessage response) {
    return AcquirerReferences.parseReference(readText(Value.REFERENCE, response));
  }

  String readResponseCode(IsoMessage response) {
    return readText(Value.RESPONSE_CODE, response);
  }

  AcquirerResult.Builder readResult(IsoMessage response) {
    String code = readResponseCode(response);
    if (code.isEmpty()) {
      throw new IllegalArgumentException(
          "ISO type=" + response.getType() + " has no response code");
    }
    CodeMeaning meaning = meanings.getOrDefault(code, CodeMeaning.UNKNOWN);
    AcquirerResult.Builder result = AcquirerResult.newBuilder().setStatus(meaning.status);
    if (readers.containsKey(Value.DOCUMENT)) {
      String document = readValue(Value.DOCUMENT, response);
      return document.isEmpty()
          ? result.setStatus(meaning.isFailure() ? meaning.status : Status.UNKNOWN)
          : JsonCodec.decodeResponse(document.getBytes(US_ASCII)).result();
    }
    switch (meaning.status) {
      case APPROVED -> readApproval(response, meaning == CodeMeaning.PARTIAL, result);
      case DECLINED -> readDecline(response, code, result.setDeclineReason(meaning.declineReason));
      case OK, DUPLICATE, TOTALS_MISMATCH -> readBatch(response, result);
      default -> {}
    }
    return result;
  }

  private List<Value> getRequiredValues() {
    if (kind.isOperation()) {
      return List.of(Value.RESPONSE_CODE, Value.REFERENCE, Value.TRANSACTION_ID);
    }
    if (kind.isList()) {
      return List.of(Value.RESPONSE_CODE, Value.TRANSACTIONS, Value.NEXT_CURSOR, Value.HAS_MORE);
    }
    return switch (kind) {
      case LIST_DISPUTES -> List.of(Value.DOCUMENT);
      case INQUIRY -> List.of(Value.RESPONSE_CODE, Value.TRANSACTION_ID);
      case CLOSE_BATCH, INQUIRE_BATCH -> List.of(Value.RESPONSE_CODE, Value.TOTALS);
      default -> List.of(Value.RESPONSE_CODE);
    };
  }

  private void readApproval(IsoMessage response, boolean isPartial, AcquirerResult.Builder result) {
    String id = readText(Value.TRANSACTION_ID, response);
    long number = TransactionIds.toNumber(id);
    // Elsewhere the id 0 means "by reference", so an approval with it could not be reversed.
    if (number == 0) {
      result.setStatus(Status.UNKNOWN);
      return;
    }
    String text = TransactionIds.toText(id, number);
    String amount = readText(Value.AMOUNT, response);
    List<AcquirerTransaction> listed =
        rows.parseTransactions(readValue(Value.TRANSACTIONS, response));
    // The shard compares the amount with the request, since a host can approve less under any code.
    if (listed.isEmpty() && (isPartial || !amount.isEmpty())) {
      result.addTransactions(
          AcquirerTransaction.newBuilder()
              .setTransactionId(number)
              .setTransactionText(text)
              .setAmount(amount.isEmpty() ? 0 : Long.parseUnsignedLong(amount)));
    }
    result.addAllTransactions(listed);
    if (isPartial) {
      // The merchant asked for the whole amount, so the shard voids the listed transaction.
      result
          .setStatus(Status.DECLINED)
          .setDeclineReason(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS);
      return;
    }
    result
        .setTransactionId(number)
        .setTransactionText(text)
        .setApprovalCode(
            AcquirerReferences.parseApprovalCode(readText(Value.APPROVAL_CODE, response)))
        .setNetworkTransactionId(
            CallResults.filterNetworkTransactionId(
                readText(Value.NETWORK_TRANSACTION_ID, response)));
    readChecks(response, result);
  }

  private void readDecline(IsoMessage response, String code, AcquirerResult.Builder result) {
    String networkCode =
        readers.containsKey(Value.NETWORK_RESPONSE_CODE)
            ? readText(Value.NETWORK_RESPONSE_CODE, response)
            : code;
    result
        .getNetworkDeclineBuilder()
        .setResponseCode(CallResults.filterResponseCode(networkCode))
        .setAdviceCode(CallResults.filterAdviceCode(readText(Value.ADVICE_CODE, response)));
    readChecks(response, result);
  }

  private void readChecks(IsoMessage response, AcquirerResult.Builder result) {
    Check cvc = readCheck(Value.CVC_CHECK, response);
    Check addressLine = readCheck(Value.ADDRESS_LINE_CHECK, response);
    Check postalCode = readCheck(Value.POSTAL_CODE_CHECK, response);
    if (cvc != Check.NOT_REPORTED
        || addressLine != Check.NOT_REPORTED
        || postalCode != Check.NOT_REPORTED) {
      result.setCardChecks(
          CardChecks.newBuilder()
              .setCvc(cvc)
              .setAddressLine(addressLine)
              .setPostalCode(postalCode));
    }
  }

  private void readBatch(IsoMessage response, AcquirerResult.Builder result) {
    result.addAllTotals(rows.parseTotals(readValue(Value.TOTALS, response)));
    if (!kind.isList()) {
      return;
    }
    // A page that does not say whether it is the last must not end the list.
    result
        .setHasMore(
            switch (readText(Value.HAS_MORE, response)) {
              case "1", "Y" -> true;
              case "0", "N" -> false;
              default -> throw new IllegalArgumentException("has_more must be 1, Y, 0 or N");
            })
        .addAllTransactions(rows.parseTransactions(readValue(Value.TRANSACTIONS, response)));
    String cursor = readText(Value.NEXT_CURSOR, response);
    if (result.getHasMore() || !cursor.isEmpty()) {
      result.setNextCursor(Long.parseUnsignedLong(cursor));
    }
  }

  private Check readCheck(Value value, IsoMessage response) {
    FieldReader reader = readers.get(value);
    return reader == null ? Check.NOT_REPORTED : reader.readCheck(response);
  }

  private String readText(Value value, IsoMessage response) {
    return readValue(value, response).strip();
  }

  private String readValue(Value value, IsoMessage response) {
    FieldReader reader = readers.get(value);
    return reader == null ? "" : reader.readValue(response);
  }
}
