package dev.lantern.sandbox.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class CheckoutCountDefectTest {
  @Test
  @ExpectedToFail(
      value = "F196: the expected rejection of a concurrent confirmation counts as invalid",
      withExceptions = MultipleFailuresError.class)
  void countsNoExpectedRejectionAsAFailedCheckout() {
    Exchange exchange =
        Exchange.newBuilder()
            .setOperation(Operation.AUTHORIZE)
            .setCause(Cause.FIRST_ATTEMPT)
            .setResult(Result.REJECTED)
            .build();
    Tally tally = new Tally();

    tally.addExchange(exchange);

    assertAll(() -> assertThat(tally.getFailedCheckoutCount()).isZero());
  }
}
