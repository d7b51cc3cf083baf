package dev.lantern.acquirer.iso.dialect;

import static dev.lantern.acquirer.iso.dialect.Variable.AMOUNT;
import static dev.lantern.acquirer.iso.dialect.Variable.BATCH_ID;
import static dev.lantern.acquirer.iso.dialect.Variable.CALL_ID;
import static dev.lantern.acquirer.iso.dialect.Variable.CALL_STAN;
import static dev.lantern.acquirer.iso.dialect.Variable.CARD_NUMBER;
import static dev.lantern.acquirer.iso.dialect.Variable.CURRENCY;
import static dev.lantern.acquirer.iso.dialect.Variable.CURRENCY_CODE;
import static dev.lantern.acquirer.iso.dialect.Variable.CURSOR;
import static dev.lantern.acquirer.iso.dialect.Variable.DOCUMENT;
import static dev.lantern.acquirer.iso.dialect.Variable.PART_ID;
import static dev.lantern.acquirer.iso.dialect.Variable.REFERENCE;
import static dev.lantern.acquirer.iso.dialect.Variable.REMAINING_AMOUNT;
import static dev.lantern.acquirer.iso.dialect.Variable.TRANSACTIONS;
import static dev.lantern.acquirer.iso.dialect.Variable.TRANSACTION_ID;

import java.util.List;
import java.util.stream.Stream;

/** The variables without which a request would move the wrong money, or get another's response. */
final class RequiredVariables {
  private static final List<Variable> ANY_CURRENCY = List.of(CURRENCY, CURRENCY_CODE);

  private RequiredVariables() {}

  /** Returns lists of alternatives. A request needs one variable of each list. */
  static List<List<Variable>> getRequirements(MessageKind kind) {
    return switch (kind) {
      case SALE, AUTHORIZATION ->
          List.of(List.of(REFERENCE), List.of(CARD_NUMBER), List.of(AMOUNT), ANY_CURRENCY);
      case VERIFICATION -> List.of(List.of(REFERENCE), List.of(CARD_NUMBER));
      case CAPTURE, REFUND ->
          List.of(List.of(REFERENCE), List.of(TRANSACTION_ID), List.of(AMOUNT), ANY_CURRENCY);
      case REVERSAL -> List.of(List.of(REFERENCE));
      case REVERSAL_BY_ID -> List.of(List.of(TRANSACTION_ID));
      case PARTIAL_REVERSAL -> List.of(List.of(TRANSACTION_ID), List.of(REMAINING_AMOUNT));
      case INQUIRY -> requireUnlessDocument(REFERENCE);
      case LIST_TRANSACTIONS, LIST_DISPUTES -> requireUnlessDocument(CURSOR);
      case UPLOAD_BATCH_PART -> requireUnlessDocument(BATCH_ID, PART_ID, TRANSACTIONS);
      case CLOSE_BATCH, INQUIRE_BATCH -> requireUnlessDocument(BATCH_ID);
      case LIST_SETTLED -> requireUnlessDocument(BATCH_ID, CURSOR);
      case SIGN_ON, ECHO -> List.of();
    };
  }

  /**
   * As {@link #getRequirements}, for the fields under {@code match}. A STAN repeats within minutes,
   * so alone it could give a payment another one's approval. A reference alone would let the late
   * response to one reversal or inquiry answer the next.
   */
  static List<List<Variable>> getMatchRequirements(MessageKind kind) {
    List<Variable> operationIds = List.of(CALL_ID, REFERENCE);
    List<Variable> callIds = List.of(CALL_ID, CALL_STAN);
    if (kind.isReversal() || kind == MessageKind.INQUIRY) {
      return List.of(operationIds, callIds);
    }
    return kind == MessageKind.SIGN_ON
        ? List.of()
        : List.of(kind.isOperation() ? operationIds : callIds);
  }

  private static List<List<Variable>> requireUnlessDocument(Variable... variables) {
    return Stream.of(variables).map(variable -> List.of(variable, DOCUMENT)).toList();
  }
}
