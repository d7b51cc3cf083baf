package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ConfirmTerm;
import dev.lantern.payments.proto.ConfirmedTerm;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * C1: the leader of term 1 answers a payment's first read, and says that its card is usable. The
 * random schedules hardly reach this, since a gateway learns of a new leader at once.
 */
final class DeposedCardLeaderTest {
  private static final long CUSTOMER = References.createReference(1, 1);
  private static final long CARD = References.createReference(1, 2);
  private static final PaymentMethodDetails METHOD =
      PaymentMethodDetails.newBuilder().setStoredReference(CARD).setIdSecret("secret").build();

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);
  private final CardCipher cipher = new CardCipher(() -> SimulatedGateway.CARD_KEYS);
  private int confirmedReadCount;

  @ParameterizedTest
  @CsvSource({
    "1, CARD_ATTACHED, true, 0",
    "2, CARD_ATTACHED, true, 1",
    "2, CARD_DETACHED, false, 1"
  })
  void sendsASavedCardOnlyIfTheCurrentLeaderHasItAttached(
      long currentTerm, CustomerChange.Type currentType, boolean isSent, int expectedReadCount) {
    gateway.rpc.registerHandler(
        1,
        ReadCustomer.getDefaultInstance(),
        (query, responder) -> {
          confirmedReadCount += query.getIsUnconfirmed() ? 0 : 1;
          responder.accept(
              query.getIsUnconfirmed()
                  ? createRecords(1, CustomerChange.Type.CARD_ATTACHED)
                  : createRecords(currentTerm, currentType));
        });
    submitPayment("&customer=" + References.formatId("cus_", CUSTOMER), currentTerm);

    assertThat(awaitDecisions()).containsExactly(isSent);
    assertThat(confirmedReadCount).isEqualTo(expectedReadCount);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void sendsACardWithoutACustomerOnlyIfTheCurrentLeaderHasNoOwner(boolean isBound, boolean isSent) {
    Operation holder =
        Operation.newBuilder()
            .setKind(OperationKind.PAYMENT_METHOD)
            .setReference(CARD)
            .setEncryptedCard(cipher.encryptNumber("4242424242424242"))
            .setDetails(ObjectDetails.newBuilder().setPaymentMethod(METHOD).build().toByteString())
            .build();
    FindOperationResponse.Builder response =
        FindOperationResponse.newBuilder().setView(Operations.createView(holder)).setTerm(1);
    gateway.responsesByReference.put(CARD, response.build());
    submitPayment("", 2);
    gateway.responsesByReference.put(
        CARD, response.setTerm(2).setCardOwnerReference(isBound ? CUSTOMER : 0).build());

    assertThat(awaitDecisions()).containsExactly(isSent);
  }

  private void submitPayment(String customer, long currentTerm) {
    gateway.rpc.registerHandler(
        1,
        ConfirmTerm.getDefaultInstance(),
        (_, responder) ->
            responder.accept(ConfirmedTerm.newBuilder().setTerm(currentTerm).build()));
    gateway.sendPost(
        "/v1/payment_intents",
        "amount=50&currency=usd&confirm=true&payment_method="
            + PaymentMethodIds.formatId(METHOD)
            + customer);
    world.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    assertThat(gateway.submissions).hasSize(1);
  }

  private List<Boolean> awaitDecisions() {
    List<Boolean> decisions = new ArrayList<>();
    gateway.submittedCondition.awaitDecision(decisions::add);
    world.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    return decisions;
  }

  private CustomerRecords createRecords(long term, CustomerChange.Type type) {
    SavedCard card =
        SavedCard.newBuilder()
            .setNumber("4242424242424242")
            .setMethod(METHOD.toBuilder().setCustomerReference(CUSTOMER))
            .build();
    return CustomerRecords.newBuilder()
        .setTerm(term)
        .setCard(
            Operation.newBuilder()
                .setKind(OperationKind.CUSTOMER_CHANGE)
                .setPaymentReference(CUSTOMER)
                .setCustomerChange(CustomerChange.newBuilder().setType(type))
                .setEncryptedCard(new PersonalData(cipher).encryptContent(card)))
        .build();
  }
}
