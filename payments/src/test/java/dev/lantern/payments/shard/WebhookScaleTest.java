package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.GATEWAY;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.webhook.WebhookSender;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.WebhookService;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The delay of webhooks with many endpoints, and beside slow ones, in simulated time. */
final class WebhookScaleTest {
  private static final int PROMPT_MERCHANT_COUNT = 80;
  private static final long PROMPT_RESPONSE_MS = 50;
  private static final int STEPS_PER_SECOND = 50;

  /** From the decision to the start of the first request that was acknowledged. */
  private record Lag(int merchant, long millis) {}

  private final SimulatedShards cluster = new SimulatedShards(2);
  private final Scheduler gateway = cluster.getProcess(GATEWAY);
  private final Map<Long, Lag> lagsByReference = new HashMap<>();
  private IntToLongFunction responseMillisByMerchant = _ -> PROMPT_RESPONSE_MS;
  private ByteString details = ByteString.EMPTY;
  private int saleCount;
  private int openCount;
  private int maxOpenCount;

  @Test
  void deliveriesResumeRightAfterATakeoverWith400000Endpoints() {
    registerEndpoints(1, 400_000);
    cluster.takeOver("b-store", true);
    cluster.grantLease();
    startService();

    submitSales(2, 1_000, 1, 400_000, 0);
    cluster.runForSeconds(3);

    assertEverySaleIsDelivered();
    assertThat(getMaxLagMillis(400_000)).isLessThan(1_000);
  }

  @Test
  void format3CopiesEveryEndpoint() {
    cluster.setFormatVersion(FormatVersions.FORMAT_3);
    registerEndpoints(1, 2_000);
    startService();

    submitSales(1, 100, 1, 2_000, 0);
    cluster.runForSeconds(3);

    assertEverySaleIsDelivered();
  }

  /** With 2,000 changes the gateway skips the change log, and with 1 it applies it. */
  @ParameterizedTest
  @CsvSource({"1", "2000"})
  void changeAppliesToAMerchantThatWasLookedUp(int changeCount) {
    registerEndpoints(2, 2_000);
    startService();
    submitSales(1, 50, 1, 1, 0);
    cluster.runForSeconds(2);
    assertThat(lagsByReference).isEmpty();

    registerEndpoints(3_000, changeCount - 1);
    registerEndpoints(1, 1);
    submitSales(1, 50, 1, 1, 0);
    cluster.runForSeconds(2);
    assertThat(lagsByReference).hasSize(50);

    registerEndpoints(6_000, changeCount - 1);
    replaceWebhooks(MerchantWebhooks.newBuilder().setMerchant(1).setVersion(2));
    cluster.runForSeconds(0.2);
    submitSales(1, 50, 1, 1, 0);
    cluster.runForSeconds(2);
    assertThat(lagsByReference).hasSize(50);
  }

  /** The endpoints become slow together. Those of the last case stop responding. */
  @ParameterizedTest
  @CsvSource({
    "3000, 1200, 9000, 30",
    "40000, 2000, 9000, 10",
    "10, 1000, 3000, 10",
    "6000, 1000, 60000, 15"
  })
  void slowEndpointsDelayNoPromptOneAndLoseNoEvent(
      int slowCount, int rate, long responseMillis, int seconds) {
    registerEndpoints(1, PROMPT_MERCHANT_COUNT + slowCount);
    startService();
    responseMillisByMerchant =
        merchant -> merchant <= PROMPT_MERCHANT_COUNT ? PROMPT_RESPONSE_MS : responseMillis;

    submitSales(seconds, rate, PROMPT_MERCHANT_COUNT + 1, slowCount, 200);
    cluster.runForSeconds(2);
    responseMillisByMerchant = _ -> PROMPT_RESPONSE_MS;
    cluster.runForSeconds(25);

    assertThat(getMaxLagMillis(PROMPT_MERCHANT_COUNT)).isLessThan(1_000);
    assertThat(maxOpenCount).isLessThanOrEqualTo(4_096);
    assertEverySaleIsDelivered();
  }

  @Test
  void busyEndpointThatRespondsAfterOneSecondKeepsUp() {
    registerEndpoints(1, 1);
    startService();
    responseMillisByMerchant = _ -> 1_050;

    submitSales(30, 300, 1, 1, 0);
    cluster.runForSeconds(3);

    assertEverySaleIsDelivered();
  }

  @Test
  void eventsThatWereNeverSentGetNoBackoff() {
    registerEndpoints(1, 1);
    startService();
    responseMillisByMerchant = _ -> Long.MAX_VALUE;
    submitSales(2, 500, 1, 1, 0);
    cluster.runForSeconds(170);

    responseMillisByMerchant = _ -> PROMPT_RESPONSE_MS;
    cluster.runForSeconds(15);

    // Only the requests that timed out, one every 10 s, may still wait for their retries.
    assertThat(lagsByReference).hasSizeGreaterThan(saleCount - 20);
  }

  /** The first case exceeds the limit on waiting events, and the second the size of a read. */
  @ParameterizedTest
  @CsvSource({"5000, 0", "100, 10000"})
  void backlogOfADeadEndpointIsDeliveredWhenItReturns(int rate, int detailBytes) {
    details = ByteString.copyFrom(new byte[detailBytes]);
    registerEndpoints(1, 1);
    startService();
    responseMillisByMerchant = _ -> Long.MAX_VALUE;
    submitSales(5, rate, 1, 1, 0);
    cluster.runForSeconds(20);

    responseMillisByMerchant = _ -> PROMPT_RESPONSE_MS;
    cluster.runForSeconds(60);

    assertEverySaleIsDelivered();
  }

  private void assertEverySaleIsDelivered() {
    assertThat(lagsByReference.size()).isEqualTo(saleCount);
  }

  private long getMaxLagMillis(int lastMerchant) {
    return lagsByReference.values().stream()
        .filter(lag -> lag.merchant() <= lastMerchant)
        .mapToLong(Lag::millis)
        .max()
        .orElseThrow();
  }

  private void startService() {
    new WebhookService(GATEWAY, gateway, cluster.shardClient, cluster.lease, this::sendEvent)
        .updateView(cluster.getView().toBuilder().addLiveGateways(GATEWAY).build());
  }

  private Cancellable sendEvent(WebhookEndpoint endpoint, Event event, Consumer<Result> onResult) {
    int merchant = event.getOperation().getMerchant();
    assertThat(endpoint.getId()).isEqualTo(merchant);
    long lagMillis = gateway.getWallClockMillis() - Operations.getDecidedAtMs(event.getOperation());
    long responseMillis = responseMillisByMerchant.applyAsLong(merchant);
    maxOpenCount = Math.max(maxOpenCount, ++openCount);
    Cancellable timer =
        gateway.schedule(
            TimeUnit.MILLISECONDS.toNanos(Math.min(responseMillis, WebhookSender.TIMEOUT_MS)),
            () -> {
              openCount--;
              if (responseMillis >= WebhookSender.TIMEOUT_MS) {
                onResult.accept(Result.UNREACHABLE);
              } else {
                lagsByReference.putIfAbsent(
                    event.getOperation().getReference(), new Lag(merchant, lagMillis));
                onResult.accept(Result.ACKNOWLEDGED);
              }
            });
    return () -> {
      openCount--;
      timer.cancel();
    };
  }

  /** Half of the sales of {@code promptRate} are one merchant's, which needs several requests. */
  private void submitSales(
      int seconds, int rate, int firstMerchant, int merchantCount, int promptRate) {
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int index = 0; index < rate / STEPS_PER_SECOND; index++) {
        submitSale(firstMerchant + gateway.getRandom().nextInt(merchantCount));
      }
      for (int index = 0; index < promptRate / STEPS_PER_SECOND; index++) {
        submitSale(index % 2 == 0 ? 1 : 1 + gateway.getRandom().nextInt(PROMPT_MERCHANT_COUNT));
      }
      cluster.runForSeconds(1.0 / STEPS_PER_SECOND);
    }
  }

  private void submitSale(int merchant) {
    var unused =
        cluster.startOperation(
            createSale("key" + saleCount++, 1).toBuilder()
                .setMerchant(merchant)
                .setDetails(details)
                .build());
  }

  private void registerEndpoints(int firstMerchant, int merchantCount) {
    for (int merchant = firstMerchant; merchant < firstMerchant + merchantCount; merchant++) {
      MerchantWebhooks.Builder webhooks =
          MerchantWebhooks.newBuilder().setMerchant(merchant).setVersion(1);
      webhooks.addEndpointsBuilder().setId(merchant).addEnabledEvents("payment_intent.succeeded");
      replaceWebhooks(webhooks);
      if (merchant % 1_000 == 0) {
        cluster.runForSeconds(0.2);
      }
    }
    cluster.runForSeconds(0.2);
  }

  private void replaceWebhooks(MerchantWebhooks.Builder webhooks) {
    cluster.shardClient.call(
        Topology.SYSTEM_SHARD,
        MerchantCommand.newBuilder().setWebhooks(webhooks).build(),
        MerchantWebhooks.getDefaultInstance(),
        TimeUnit.SECONDS.toNanos(4),
        _ -> {},
        () -> {
          throw new AssertionError("Timeout for merchant=" + webhooks.getMerchant());
        });
  }
}
