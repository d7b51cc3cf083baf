package dev.lantern.payments.shard;

import static dev.lantern.payments.proto.OperationKind.AUTHORIZATION;
import static dev.lantern.payments.proto.OperationKind.CANCEL;
import static dev.lantern.payments.proto.OperationKind.CAPTURE;
import static dev.lantern.payments.proto.OperationKind.REFUND;
import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.operation.AuthorizationLifetimes;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The events of Charges, and the listings through which the sparse ones are found. */
final class ChargeEventsTest {
  private final SimulatedShards cluster = new SimulatedShards(2);

  @Test
  void accompanyEachOutcomeThatHasACharge() {
    Operation hold = authorizePayment("hold");

    assertThat(listTypes(createSale("sale", 100)))
        .containsExactly("payment_intent.succeeded", "charge.succeeded");
    assertThat(listTypes(createPayment(AUTHORIZATION, "other", 100)))
        .containsExactly("payment_intent.amount_capturable_updated", "charge.succeeded");
    assertThat(listTypes(createFollowUp(CANCEL, "cancel", authorizePayment("unneeded"), 0)))
        .containsExactly("payment_intent.canceled");
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    assertThat(listTypes(createSale("declined", 100)))
        .containsExactly("payment_intent.payment_failed", "charge.failed");
    assertThat(listTypes(createFollowUp(CAPTURE, "declined capture", hold, 0)))
        .containsExactly("payment_intent.payment_failed");
    cluster.acquirers.nextStatus = () -> Status.NOT_SENT;
    assertThat(listTypes(createSale("unsent", 100)))
        .containsExactly("payment_intent.payment_failed");
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    assertThat(listTypes(createFollowUp(CAPTURE, "capture", hold, 0)))
        .containsExactly("payment_intent.succeeded", "charge.captured");
    assertThat(listTypes(createFollowUp(REFUND, "refund", hold, 0)))
        .containsExactly(
            "refund.created", "refund.updated", "charge.refunded", "charge.refund.updated");
  }

  @Test
  void areAbsentFromOperationsThatAnEarlierFormatDecided() {
    cluster.setFormatVersion(FormatVersions.FORMAT_3);
    Operation capture = createFollowUp(CAPTURE, "capture", authorizePayment("hold"), 0);
    cluster.completeOperation(capture);

    cluster.setFormatVersion(FormatVersions.FORMAT_4);

    assertThat(listTypes(capture)).containsExactly("payment_intent.succeeded");
    assertThat(listOperations(false, Listing.CHARGE_CAPTURED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void capturesAreListedByThemselvesAndOnceAmongTheSales(boolean isOldestFirst) {
    List<OperationView> captures = new ArrayList<>();
    for (int index = 0; index < 9; index++) {
      cluster.completeOperation(createSale("sale" + index, 100));
      Operation hold = authorizePayment("hold" + index);
      captures.add(cluster.completeOperation(createFollowUp(CAPTURE, "capture" + index, hold, 0)));
    }

    assertThat(listOperations(isOldestFirst, Listing.CHARGE_CAPTURED))
        .isEqualTo(isOldestFirst ? captures : captures.reversed());
    assertThat(listOperations(isOldestFirst, Listing.CHARGE_CAPTURED, Listing.PAYMENT_SUCCEEDED))
        .hasSize(18)
        .isEqualTo(listOperations(isOldestFirst, Listing.PAYMENT_SUCCEEDED));
  }

  @Test
  void anExpiryIsListedAndACancellationIsNot() {
    Operation hold = authorizePayment("hold");
    cluster.completeOperation(createFollowUp(CANCEL, "cancel", authorizePayment("unneeded"), 0));

    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(8));

    List<OperationView> expiries = listOperations(false, Listing.CHARGE_EXPIRED);
    assertThat(expiries).map(OperationView::getPayment).containsExactly(hold);
    assertThat(Event.listEvents(expiries.getFirst()))
        .map(event -> event.type().getLabel())
        .containsExactly("payment_intent.canceled", "charge.expired");
  }

  @Test
  void aMerchantInitiatedVisaAuthorizationExpiresBeforeAnOlderOne() {
    AuthorizeCall.Builder renewal = AuthorizeCall.newBuilder().setCardBrand("visa");
    renewal.getStoredCredentialBuilder().setUsage(StoredCredential.Usage.MERCHANT_INITIATED);
    Operation standard = authorizePayment("standard", renewal.clone().setCardBrand("mastercard"));
    Operation captured = authorizePayment("captured", renewal);
    Operation early = authorizePayment("early", renewal);
    cluster.completeOperation(createFollowUp(CAPTURE, "capture", captured, 0));

    cluster.advanceLeaderClock(TimeUnit.HOURS.toMillis(113));
    assertThat(listOperations(true, Listing.CHARGE_EXPIRED)).isEmpty();
    cluster.advanceLeaderClock(TimeUnit.HOURS.toMillis(115));
    assertThat(listOperations(true, Listing.CHARGE_EXPIRED))
        .map(OperationView::getPayment)
        .containsExactly(early);
    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(8));
    assertThat(listOperations(true, Listing.CHARGE_EXPIRED))
        .map(OperationView::getPayment)
        .containsExactly(early, standard);
  }

  private Operation authorizePayment(String key, AuthorizeCall.Builder card) {
    long lifetimeMs = AuthorizationLifetimes.selectLifetimeMs(card.build());
    return cluster
        .completeOperation(
            createPayment(AUTHORIZATION, key, 100).toBuilder().setLifetimeMs(lifetimeMs).build())
        .getOperation();
  }

  private Operation authorizePayment(String key) {
    return cluster.completeOperation(createPayment(AUTHORIZATION, key, 100)).getOperation();
  }

  private List<String> listTypes(Operation request) {
    return Event.listEvents(cluster.completeOperation(request)).stream()
        .map(event -> event.type().getLabel())
        .toList();
  }

  private List<OperationView> listOperations(boolean isOldestFirst, Listing... listings) {
    return cluster
        .listAllPages(
            ListOperations.newBuilder()
                .setMerchant(MERCHANT)
                .addAllListings(List.of(listings))
                .setOldestFirst(isOldestFirst)
                .setLimit(2))
        .stream()
        .flatMap(page -> page.getViewsList().stream())
        .toList();
  }
}
