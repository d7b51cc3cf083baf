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

/** Follows single requests through a loop whose window at shard 1 of 2 is full. */
final class RequestQueueingTest {
  private static final int MAX_REQUEST_COUNT = 40_000;
  private static final int MAX_WAITING_COUNT = MAX_REQUEST_COUNT / 4;
  private static final int HEAVY_MERCHANT = 0;
  private static final int WINDOW_SIZE = 2_048;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final AdmissionController admission =
      new AdmissionController(world.startProcess("gateway"), 2, MAX_REQUEST_COUNT);
  private final Queue<Permit> permits = new ArrayDeque<>();
  private final List<Integer> startedMerchants = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private boolean areRequestsInvalid;

  RequestQueueingTest() {
    submitRequests(HEAVY_MERCHANT, WINDOW_SIZE);
    startedMerchants.clear();
  }

  @Test
  void startsALightMerchantBeyondTheWindowWhileHeavierRequestsWait() {
    submitRequests(HEAVY_MERCHANT, 1);
    submitRequests(1, 1);

    assertThat(startedMerchants).containsExactly(1);
  }

  @Test
  void servesTheLighterMerchantFirst() {
    submitRequests(1, 1);
    submitRequests(HEAVY_MERCHANT, 3);
    submitRequests(2, 1);
    commitIntents(3);

    assertThat(startedMerchants).hasSize(3).contains(1, 2).endsWith(HEAVY_MERCHANT);
  }

  @Test
  void shedsTheHeaviestMerchantWhenTooManyRequestsWait() {
    submitRequests(1, 1);
    submitRequests(HEAVY_MERCHANT, MAX_WAITING_COUNT - 1);
    submitRequests(2, 1);

    assertThat(refusals).containsExactly(HEAVY_MERCHANT + " MERCHANT_EXCESS");
    assertThat(admission.getOpenRequestCount()).isEqualTo(WINDOW_SIZE + MAX_WAITING_COUNT);
  }

  @Test
  void refusesARequestThatHasWaitedForTheTimeout() {
    submitRequests(1, 1);
    world.runFor(ShardQueue.WAIT_TIMEOUT_NANOS / 2);
    submitRequests(2, 1);
    world.runFor(ShardQueue.WAIT_TIMEOUT_NANOS * 3 / 4);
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
  void startsAReadAtAShardThatHasRoom() {
    admission.submitRequest(new Request(1, 0), ANY_SHARD);

    assertThat(startedMerchants).containsExactly(1);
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
    for (int count = WINDOW_SIZE; count < MAX_REQUEST_COUNT; count++) {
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
      permits.remove().recordIntent();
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
