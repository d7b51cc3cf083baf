package dev.lantern.gateway.admission;

import static dev.lantern.gateway.admission.AdmissionController.ANY_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admission.AdmissionRequest.Permit;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Follows single requests through a loop whose credits at shard 1 of 2 are in use. */
final class RequestQueueingTest {
  private static final int MAX_REQUEST_COUNT = 40_000;
  private static final int MAX_WAITING_COUNT = MAX_REQUEST_COUNT / 4;
  private static final int HEAVY_MERCHANT = 0;
  private static final int CREDIT_COUNT = 768;

  private static final int BURST_COUNT = 8;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final AdmissionController admission =
      new AdmissionController(world.startProcess("gateway"), 2, MAX_REQUEST_COUNT, _ -> 0);
  private final Queue<Permit> permits = new ArrayDeque<>();
  private final List<Permit> committedPermits = new ArrayList<>();
  private final List<Integer> startedMerchants = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private boolean areRequestsInvalid;

  RequestQueueingTest() {
    submitRequests(HEAVY_MERCHANT, CREDIT_COUNT + BURST_COUNT);
    commitIntents(BURST_COUNT);
    // Merchants 1 and 2 use up their bursts too, and so wait for a credit.
    submitRequests(1, BURST_COUNT);
    submitRequests(2, BURST_COUNT);
    commitIntents(2 * BURST_COUNT);
    committedPermits.forEach(Permit::release);
    startedMerchants.clear();
  }

  @Test
  void startsALightMerchantBeyondTheCreditsWhileHeavierRequestsWait() {
    submitRequests(HEAVY_MERCHANT, 1);
    submitRequests(3, 1);

    assertThat(startedMerchants).containsExactly(3);
  }

  @Test
  void servesTheWaitingMerchantsInTurn() {
    submitRequests(1, 1);
    submitRequests(HEAVY_MERCHANT, 3);
    submitRequests(2, 1);
    commitIntents(3);

    assertThat(startedMerchants).containsExactly(1, HEAVY_MERCHANT, 2);
  }

  @Test
  void shedsTheHeaviestMerchantWhenTooManyRequestsWait() {
    submitRequests(1, 1);
    submitRequests(HEAVY_MERCHANT, MAX_WAITING_COUNT - 1);
    submitRequests(2, 1);

    assertThat(refusals).containsExactly(HEAVY_MERCHANT + " MERCHANT_EXCESS");
    assertThat(admission.getOpenRequestCount()).isEqualTo(CREDIT_COUNT + MAX_WAITING_COUNT);
  }

  @Test
  void refusesARequestThatHasWaitedForTheTimeout() {
    submitRequests(1, 1);
    world.runFor(CreditQueue.WAIT_TIMEOUT_NANOS / 2);
    submitRequests(2, 1);
    world.runFor(CreditQueue.WAIT_TIMEOUT_NANOS * 3 / 4);
    commitIntents(2);

    assertThat(refusals).containsExactly("1 SHARD_STALLED");
    assertThat(startedMerchants).containsExactly(2);
  }

  @Test
  void freesOneSlotForARequestThatCommitsAndIsThenAnswered() {
    submitRequests(1, 2);
    Permit permit = permits.remove();
    permit.recordIntent();
    permit.release();

    assertThat(startedMerchants).containsExactly(1);
  }

  @Test
  void startsALongQueueOfRequestsThatEndAtOnceWithoutRecursion() {
    submitRequests(1, 1);
    submitRequests(HEAVY_MERCHANT, MAX_WAITING_COUNT - 1);
    areRequestsInvalid = true;
    commitIntents(1);

    assertThat(startedMerchants).hasSize(MAX_WAITING_COUNT);
  }

  @Test
  void startsAReadWithACreditOfItsOwn() {
    admission.submitRequest(new Request(1, 0), ANY_SHARD);

    assertThat(startedMerchants).containsExactly(1);
  }

  @Test
  void withholdsNoCreditsFromTheEdgesForOneShardThatCommitsNothing() {
    submitRequests(HEAVY_MERCHANT, 100);
    assertThat(admission.getBacklogNanos()).isPositive();
    world.runFor(CreditQueue.WAIT_TIMEOUT_NANOS / 10);

    assertThat(admission.getWaitingRequestCount()).isEqualTo(100);
    assertThat(admission.getBacklogNanos()).isZero();
  }

  @Test
  void refusesTheWaitingRequestsOnDemand() {
    submitRequests(1, 2);
    admission.refuseWaitingRequests();
    permits.forEach(Permit::release);

    assertThat(refusals).containsExactly("1 NOT_ACTIVE", "1 NOT_ACTIVE");
    assertThat(admission.getOpenRequestCount()).isZero();
  }

  @Test
  void boundsTheNumberOfOpenRequests() {
    for (int count = CREDIT_COUNT; count < MAX_REQUEST_COUNT; count++) {
      submitRequests(1, 1);
      commitIntents(1);
    }
    assertThat(refusals).isEmpty();
    submitRequests(2, 1);
    permits.remove().release();
    submitRequests(3, 1);

    assertThat(refusals).containsExactly("2 MEMORY_BUDGET");
  }

  @Test
  void leavesHalfOfTheBytesToRequestsOfOrdinarySize() {
    admission.submitRequest(new Request(1, MAX_REQUEST_COUNT * 1024), 2);
    admission.submitRequest(new Request(2, 10_000), 2);
    admission.submitRequest(new Request(3, 400), 2);

    assertThat(refusals).containsExactly("2 MEMORY_BUDGET");
  }

  private void submitRequests(int merchant, int count) {
    for (int index = 0; index < count; index++) {
      admission.submitRequest(new Request(merchant, 0), 1);
    }
  }

  private void commitIntents(int count) {
    for (int index = 0; index < count; index++) {
      committedPermits.add(permits.remove());
      committedPermits.getLast().recordIntent();
    }
  }

  private final class Request implements AdmissionRequest {
    private final int merchant;
    private final int sizeBytes;

    private Request(int merchant, int sizeBytes) {
      this.merchant = merchant;
      this.sizeBytes = sizeBytes;
    }

    @Override
    public int getMerchantNumber() {
      return merchant;
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void start(Permit permit) {
      startedMerchants.add(merchant);
      if (areRequestsInvalid) {
        permit.release();
      } else {
        permits.add(permit);
      }
    }

    @Override
    public void refuse(RefusalReason refusal) {
      refusals.add(merchant + " " + refusal);
    }
  }
}
