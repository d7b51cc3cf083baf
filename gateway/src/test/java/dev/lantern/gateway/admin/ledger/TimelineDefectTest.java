package dev.lantern.gateway.admin.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class TimelineDefectTest {
  @Test
  @ExpectedToFail(
      value = "F172: the search accepts only a PaymentIntent that has an attempt",
      withExceptions = MultipleFailuresError.class)
  void acceptsTheIdOfAnUnpaidPaymentIntent() {
    Operation checkout =
        Operation.newBuilder().setReference(1).setKind(OperationKind.CHECKOUT).build();

    Throwable refusal = catchThrowable(() -> TimelineReader.requireMatchingKind("pi_1", checkout));

    assertAll(() -> assertThat(refusal).isNull());
  }
}
