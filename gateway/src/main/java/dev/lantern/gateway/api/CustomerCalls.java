package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.objects.CustomerWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PendingSave;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs a flow of {@link CustomerStore}'s steps for a call, and answers the call. */
final class CustomerCalls {
  /** Derives one request's change from the current state. It runs again after a conflict. */
  @FunctionalInterface
  interface ChangeFlow {
    /** Completes with a new change, or with a committed one if that is already the answer. */
    CompletableFuture<Operation> prepareChange();
  }

  private final Scheduler scheduler;
  private final SubmissionService submissions;
  private final CustomerStore store;
  private final ApiFormat format;
  private final CustomerWriter writer;

  CustomerCalls(
      Scheduler scheduler,
      SubmissionService submissions,
      CustomerStore store,
      ApiFormat format,
      CustomerWriter writer) {
    this.scheduler = scheduler;
    this.submissions = submissions;
    this.store = store;
    this.format = format;
    this.writer = writer;
  }

  /** Adds a route that waits for the end of an upgrade. */
  void addRoute(Router router, String method, String pathTemplate, Consumer<ApiCall> endpoint) {
    Consumer<ApiCall> gatedEndpoint =
        call -> {
          format.requireFormat4(method + " " + pathTemplate);
          endpoint.accept(call);
        };
    if (method.equals("POST")) {
      router.addOperationRoute(pathTemplate, submissions.addKeyCheck(gatedEndpoint));
    } else {
      router.addRoute(method, pathTemplate, gatedEndpoint);
    }
  }

  OperationRequest createRequest(ApiCall call, ObjectType type, Expansions expansions) {
    call.ensureCallTag(scheduler.getRandom());
    return new OperationRequest(
        call,
        call.assignIdempotencyKey(),
        type,
        (json, view) -> writer.writeResult(json, view.getOperation(), expansions),
        null);
  }

  /** Returns what identifies {@code request} to a reader in another shard. */
  PendingSave identifyRequest(OperationRequest request) {
    return PendingSave.newBuilder()
        .setIdempotencyKey(IdempotencyKeys.encodeKey(request.idempotencyKey()))
        .setFingerprint(submissions.computeFingerprint(request.call(), request.idempotencyKey()))
        .build();
  }

  /** Returns a name for one step of {@code request} that its repetitions share. */
  ByteString createStepName(OperationRequest request, String step) {
    PendingSave identity = identifyRequest(request);
    String fingerprint = HexFormat.of().formatHex(identity.getFingerprint().toByteArray());
    return ByteString.copyFromUtf8(step + fingerprint).concat(identity.getIdempotencyKey());
  }

  /** Commits the change of {@code flow} under the key of {@code request}, and answers with it. */
  void serveChange(OperationRequest request, ChangeFlow flow) {
    respondWithChange(request, commitChange(request, flow));
  }

  /** The same for a change that erases data, which a restore must not undo once it is answered. */
  void serveErasure(OperationRequest request, ChangeFlow flow) {
    respondWithChange(request, commitChange(request, flow).thenCompose(store::awaitArchive));
  }

  void respondWithChange(
      OperationRequest request, CompletableFuture<SubmissionResult.Completed> change) {
    continueRequest(
        request, change, completed -> request.call().respond(request.createResponse(completed)));
  }

  CompletableFuture<SubmissionResult.Completed> commitChange(
      OperationRequest request, ChangeFlow flow) {
    return CustomerStore.repeatOnConflict(
        () -> flow.prepareChange().thenCompose(change -> submitChange(request, change)));
  }

  /**
   * Wraps a flow that calls an acquirer or commits steps, so that it does neither for a used key.
   */
  ChangeFlow skipIfRepeated(OperationRequest request, ChangeFlow flow) {
    PendingSave identity = identifyRequest(request);
    return () ->
        store
            .findOperation(
                request.call().getMerchant(),
                FindOperation.newBuilder()
                    .setIdempotencyKey(identity.getIdempotencyKey())
                    .setAsEvent(true))
            .thenCompose(found -> {
              if (!found.hasView()) {
                // The key's shard has answered, and the wait for an issuer is no delay of that.
                request.call().getPermit().recordIntent();
                return flow.prepareChange();
              }
              Operation holder = found.getView().getOperation();
              if (!holder.getFingerprint().equals(identity.getFingerprint())) {
                throw SubmissionService.createReuseError(holder);
              }
              return CompletableFuture.completedFuture(holder);
            });
  }

  /**
   * Passes on the result of {@code flow}. If it refuses the request, that may still be a replay.
   */
  <T> void continueRequest(
      OperationRequest request, CompletableFuture<T> flow, Consumer<T> onResult) {
    awaitFlow(
        request.call(),
        flow,
        result -> submissions.runOrReplay(request, () -> onResult.accept(result)),
        refusal ->
            submissions.runOrReplay(
                request,
                () -> {
                  throw refusal;
                }));
  }

  /** Passes on the result of a flow that only reads, or answers with its failure. */
  static <T> void continueCall(ApiCall call, CompletableFuture<T> flow, Consumer<T> onResult) {
    awaitFlow(call, flow, onResult, call::respondWithFailure);
  }

  /** Answers with the object as {@code change} left it. */
  void respondWithObject(ApiCall call, CompletableFuture<Operation> change, Expansions expansions) {
    continueCall(
        call,
        change,
        latest -> call.respondWithObject(json -> writer.writeResult(json, latest, expansions)));
  }

  static <T> void awaitFlow(
      ApiCall call,
      CompletableFuture<T> flow,
      Consumer<T> onResult,
      Consumer<ApiException> onRefusal) {
    var unused =
        flow.whenComplete((result, failure) -> {
          if (failure == null) {
            call.guardCallback(onResult).accept(result);
            return;
          }
          switch (CustomerStore.getCause(failure)) {
            case ApiException refusal -> call.guardCallback(onRefusal).accept(refusal);
            case CustomerStore.UnavailableException unavailable ->
                call.respond(unavailable.getReason().createResponse());
            case RuntimeException other -> call.respondWithFailure(other);
          }
        });
  }

  private CompletableFuture<SubmissionResult.Completed> submitChange(
      OperationRequest request, Operation change) {
    ApiCall call = request.call();
    PendingSave identity = identifyRequest(request);
    if (change.getReference() != 0) {
      boolean isReplay = change.getIdempotencyKey().equals(identity.getIdempotencyKey());
      return CompletableFuture.completedFuture(
          new SubmissionResult.Completed(Operations.createView(change), isReplay, 0));
    }
    return store.submitChange(
        change.toBuilder()
            .setMerchant(call.getMerchant().number())
            .setCallTag(call.getCallTag())
            .setIdempotencyKey(identity.getIdempotencyKey())
            .setFingerprint(identity.getFingerprint())
            .build(),
        scheduler.getMonotonicNanos() - call.getEarliestArrivalNanos());
  }
}
