package dev.lantern.gateway.admin.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.admin.AdminException;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TimelineReaderTest {
  @ParameterizedTest
  @CsvSource({"pi_1,CAPTURE", "PI_1,REFUND", "ch_1,CANCEL", "pi_1,STRAY_REFUND", "re_1,SALE"})
  void rejectsAnIdWhoseReferenceBelongsToAnotherKind(String id, OperationKind kind) {
    assertThatThrownBy(() -> TimelineReader.requireMatchingKind(id, createOperation(kind)))
        .isInstanceOf(AdminException.class)
        .hasMessageContaining("no such payment");
  }

  @ParameterizedTest
  @CsvSource({"pi_1,SALE", "ch_1,AUTHORIZATION", "re_1,REFUND", "pi_1,TOMBSTONE", "1,CAPTURE"})
  void acceptsAMatchingIdOrABareReference(String id, OperationKind kind) {
    assertThatCode(() -> TimelineReader.requireMatchingKind(id, createOperation(kind)))
        .doesNotThrowAnyException();
  }

  private static Operation createOperation(OperationKind kind) {
    return Operation.newBuilder().setReference(1).setKind(kind).build();
  }
}
