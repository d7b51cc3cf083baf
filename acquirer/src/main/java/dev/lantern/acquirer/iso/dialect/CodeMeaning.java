package dev.lantern.acquirer.iso.dialect;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.HashMap;
import java.util.Map;

/** What a response code can mean, under its name in a dialect's {@code codes}. */
enum CodeMeaning {
  APPROVED(Status.APPROVED),
  PARTIAL(Status.APPROVED),
  DECLINED(DeclineReason.DECLINE_REASON_GENERIC),
  INSUFFICIENT_FUNDS(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS),
  LOST_CARD(DeclineReason.DECLINE_REASON_LOST_CARD),
  STOLEN_CARD(DeclineReason.DECLINE_REASON_STOLEN_CARD),
  EXPIRED_CARD(DeclineReason.DECLINE_REASON_EXPIRED_CARD),
  INCORRECT_CVC(DeclineReason.DECLINE_REASON_INCORRECT_CVC),
  PROCESSING_ERROR(DeclineReason.DECLINE_REASON_PROCESSING_ERROR),
  STALE_REQUEST(DeclineReason.DECLINE_REASON_STALE_REQUEST),
  INVALID_OPERATION(DeclineReason.DECLINE_REASON_INVALID_OPERATION),
  REJECTED(Status.REJECTED),
  RATE_LIMITED(Status.RATE_LIMITED),
  NOT_PROCESSED(Status.NOT_PROCESSED),
  UNKNOWN(Status.UNKNOWN),
  DUPLICATE(Status.DUPLICATE),
  MATCHED(Status.MATCHED),
  UNMATCHED(Status.UNMATCHED),
  ACCEPTED(Status.ACCEPTED),
  TOO_EARLY(Status.TOO_EARLY),
  ALREADY_SETTLED(Status.ALREADY_SETTLED),
  NOT_FOUND(Status.NOT_FOUND),
  PROCESSING(Status.PROCESSING),
  REVERSED(Status.REVERSED),
  OK(Status.OK),
  TOTALS_MISMATCH(Status.TOTALS_MISMATCH);

  final Status status;
  final DeclineReason declineReason;

  CodeMeaning(Status status) {
    this.status = status;
    this.declineReason = DeclineReason.DECLINE_REASON_GENERIC;
  }

  CodeMeaning(DeclineReason declineReason) {
    this.status = Status.DECLINED;
    this.declineReason = declineReason;
  }

  /**
   * Returns the meaning of each code in a response to {@code kind}. The {@code sharedCodes} are
   * those of a sale, so for a call about an earlier operation a decline refuses only that call.
   */
  static Map<String, CodeMeaning> parseCodes(
      MessageKind kind, YamlNode sharedCodes, YamlNode ownCodes) {
    Map<String, CodeMeaning> meanings = parseSection(MessageKind.SALE, sharedCodes);
    meanings.replaceAll((_, meaning) -> meaning.adaptTo(kind));
    meanings.putAll(parseSection(kind, ownCodes));
    return meanings;
  }

  /** Returns whether the code says nothing about the subject of the call. */
  boolean isFailure() {
    return this == REJECTED || this == RATE_LIMITED || this == NOT_PROCESSED || this == UNKNOWN;
  }

  private CodeMeaning adaptTo(MessageKind kind) {
    if (kind.isOperation()) {
      // For an authorization, a duplicate does not tell what became of the other copy.
      boolean isCapture = kind == MessageKind.CAPTURE;
      return this == (isCapture ? PARTIAL : DUPLICATE) ? UNKNOWN : this;
    }
    if (status == Status.DECLINED) {
      return REJECTED;
    }
    return isFailure() ? this : UNKNOWN;
  }

  private boolean appliesTo(MessageKind kind) {
    return switch (status) {
      case APPROVED, DECLINED -> kind.isOperation() || kind == MessageKind.INQUIRY;
      case MATCHED, UNMATCHED, ACCEPTED, TOO_EARLY, ALREADY_SETTLED -> kind.isReversal();
      case PROCESSING, REVERSED -> kind == MessageKind.INQUIRY;
      case NOT_FOUND ->
          kind == MessageKind.INQUIRY
              || kind == MessageKind.INQUIRE_BATCH
              || kind == MessageKind.LIST_SETTLED;
      case DUPLICATE ->
          kind.isOperation()
              || kind == MessageKind.CLOSE_BATCH
              || kind == MessageKind.UPLOAD_BATCH_PART;
      case TOTALS_MISMATCH -> kind == MessageKind.CLOSE_BATCH;
      case OK -> !kind.isOperation() && !kind.isReversal() && kind != MessageKind.INQUIRY;
      default -> true;
    };
  }

  /** A code in a file overrides the same code in the file from which it inherits. */
  private static Map<String, CodeMeaning> parseSection(MessageKind kind, YamlNode section) {
    Map<String, CodeMeaning> meanings = new HashMap<>();
    Map<String, YamlNode> positions = new HashMap<>();
    section
        .getEntries()
        .forEach((name, codes) -> {
          CodeMeaning meaning = codes.parseConstant(name, CodeMeaning.class);
          codes.require(meaning.appliesTo(kind), "this is no result of " + kind.getName());
          for (String code : codes.getTexts()) {
            YamlNode earlier = positions.put(code, codes);
            if (earlier != null && earlier.source().equals(codes.source())) {
              throw codes.createError("code " + code + " is also in " + earlier.path());
            }
            meanings.put(code, meaning);
          }
        });
    return meanings;
  }
}
