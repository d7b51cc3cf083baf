package dev.lantern.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lantern.common.Json;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.check.CallChecker;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.check.PaymentChecker;
import dev.lantern.simulation.machine.EdgeMachine;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.SimulatedApi;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends sales, authorizations and captures without a key through the edges, as HTTP requests. Each
 * is repeated until it has an outcome: after a response, a broken connection or the merchant's own
 * timeout.
 */
final class EdgeMerchants {
  private static final long MEAN_ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_SHORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SDK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(80);
  private static final String PAYMENTS_PATH = "/v1/payment_intents";

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final boolean hasSingleFault;
  private final List<Request> requests = new ArrayList<>();
  private final Map<ByteString, Operation> outcomesByKey = new LinkedHashMap<>();
  private final Map<ByteString, Operation> unresolvedCapturesByKey = new LinkedHashMap<>();
  private int openCallCount;
  private boolean isStopped;

  /** With {@code hasSingleFault}, no merchant gives up early, and no call may end in an error. */
  EdgeMerchants(SimulatedCluster cluster, boolean hasSingleFault) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.random = world.getRandom();
    this.hasSingleFault = hasSingleFault;
    for (GatewayMachine gateway : cluster.getMachines(GatewayMachine.class)) {
      gateway.setApiObserver(request -> observeSubmission(gateway, request));
    }
  }

  /** Submits new payments until {@link #stop}. */
  void start() {
    if (isStopped) {
      return;
    }
    int index = requests.size();
    boolean isManual = random.nextInt(3) == 0;
    String form =
        "amount=%d&currency=usd&confirm=true&capture_method=%s&payment_method_data[type]=card"
                .formatted(random.nextInt(100, 10_000), isManual ? "manual" : "automatic")
            + "&payment_method_data[card][exp_month]=1&payment_method_data[card][exp_year]=2035"
            + "&payment_method_data[card][number]="
            + createCardNumber(index);
    submitRequest(new Request(PAYMENTS_PATH, "edge-" + index, form, isManual));
    world.schedule((long) (MEAN_ARRIVAL_GAP_NANOS * random.nextExponential()), this::start);
  }

  void stop() {
    isStopped = true;
  }

  boolean isFinished() {
    return openCallCount == 0 && requests.stream().allMatch(request -> request.isAnswered);
  }

  /** Repeats every request that has a key, which shows that no outcome was lost. */
  void replayAllKeys() {
    for (Request request : requests) {
      if (request.key != null) {
        request.isAnswered = false;
        request.startCall();
      }
    }
  }

  /**
   * Returns whether every capture's outcome is known, and otherwise asks a gateway for it under the
   * key that an edge generated. No merchant could.
   */
  boolean resolveCaptures() {
    for (Operation capture : List.copyOf(unresolvedCapturesByKey.values())) {
      GatewayMachine gateway = cluster.pickGateway();
      gateway.submitOperation(
          capture, AuthorizeCall.getDefaultInstance(), observeSubmission(gateway, capture));
    }
    return unresolvedCapturesByKey.isEmpty();
  }

  List<Operation> getOutcomes() {
    return List.copyOf(outcomesByKey.values());
  }

  private void submitRequest(Request request) {
    requests.add(request);
    request.startCall();
  }

  private Consumer<SubmissionResult> observeSubmission(GatewayMachine gateway, Operation request) {
    cluster.getCiphertextChecker().observeRequest(request);
    PaymentChecker checker = cluster.getPaymentChecker();
    ByteString key = request.getIdempotencyKey();
    boolean wasFinal = checker.isFinal(key);
    if (request.getKind() == OperationKind.CAPTURE && !wasFinal) {
      unresolvedCapturesByKey.put(key, request);
    }
    return result -> {
      checker.checkAnswer(key, wasFinal, result, gateway.getLeaseEpoch());
      if (result instanceof SubmissionResult.Completed completed) {
        outcomesByKey.put(key, completed.view().getOperation());
      }
      if (checker.isFinal(key) || result instanceof SubmissionResult.Rejected) {
        unresolvedCapturesByKey.remove(key);
      }
    };
  }

  /** Each digit of {@code index} is at a position that the Luhn formula does not double. */
  static String createCardNumber(int index) {
    StringBuilder number = new StringBuilder("40");
    int sum = 8;
    for (int position = 0, rest = index; position < 6; position++, rest /= 10) {
      number.append('0').append(rest % 10);
      sum += rest % 10;
    }
    return number.append('0').append(Math.floorMod(-sum, 10)).toString();
  }

  private final class Request {
    private final String path;
    private final @Nullable String key;
    private final String form;
    private final CallChecker checker;
    private boolean needsCapture;
    private boolean isAnswered;
    private int callCount;

    private Request(String path, @Nullable String key, String form, boolean needsCapture) {
      this.path = path;
      this.key = key;
      this.form = form;
      this.needsCapture = needsCapture;
      this.checker = new CallChecker(key == null ? path : key, key != null);
    }

    private void startCall() {
      callCount++;
      openCallCount++;
      world.schedule(POLL_PERIOD_NANOS, new Call(this)::pollConnection);
    }

    private void handleResponse(CallChecker.Call call, MerchantResponse response) {
      Operation outcome = key == null ? null : outcomesByKey.get(ByteString.copyFromUtf8(key));
      checker.checkResponse(call, response, outcome);
      if (hasSingleFault && call.isOnlyCall()) {
        checker.checkUndisturbedCall(call, response);
      }
      int status = response.getStatus();
      // Without a key, a repetition cannot ask for the outcome of a pending capture.
      isAnswered = status <= 402 && (status != 202 || key == null);
      if (status == 200 && needsCapture && !isStopped) {
        needsCapture = false;
        String id = Json.MAPPER.readTree(response.getBody()).get("id").asString();
        submitRequest(new Request(PAYMENTS_PATH + "/" + id + "/capture", null, "", false));
      }
    }
  }

  private final class Call {
    private final Request request;
    private final boolean wasFinalAtStart;
    private final long startNanos = world.getNowNanos();
    private final long timeoutNanos =
        hasSingleFault || random.nextInt(5) != 0
            ? SDK_TIMEOUT_NANOS
            : random.nextLong(MAX_SHORT_TIMEOUT_NANOS);
    private final BooleanSupplier isBroken;
    private boolean hasResponse;
    private boolean isClosed;

    private Call(Request request) {
      this.request = request;
      this.wasFinalAtStart = request.checker.isFinal();
      MerchantRequest.Head head =
          new MerchantRequest.Head(
              "POST", request.path, "Bearer " + SimulatedApi.API_KEY, request.key, null, null);
      List<EdgeMachine> edges = cluster.getMachines(EdgeMachine.class);
      this.isBroken =
          edges
              .get(random.nextInt(edges.size()))
              .sendRequest(
                  new MerchantRequest(head, request.form.getBytes(UTF_8), this, () -> isClosed),
                  this::handleResponse);
    }

    private void handleResponse(MerchantResponse response) {
      if (hasResponse) {
        throw new InvariantViolation("a call has one response", request.path + " " + request.key);
      }
      hasResponse = true;
      if (!isClosed) {
        request.handleResponse(
            new CallChecker.Call(
                wasFinalAtStart, request.callCount == 1, world.getNowNanos() - startNanos),
            response);
      }
    }

    private void pollConnection() {
      if (!hasResponse && !isBroken.getAsBoolean()) {
        if (world.getNowNanos() - startNanos < timeoutNanos) {
          world.schedule(POLL_PERIOD_NANOS, this::pollConnection);
          return;
        }
        if (timeoutNanos == SDK_TIMEOUT_NANOS) {
          throw new InvariantViolation("a call has a response", request.path + " " + request.key);
        }
      }
      isClosed = true;
      openCallCount--;
      if (!request.isAnswered) {
        request.startCall();
      }
    }
  }
}
