package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.CustomerWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.RedactionJob;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The endpoints of redaction jobs. Every object can be redacted, so a job is ready at once. */
final class RedactionJobEndpoints {
  private static final String PATH = "/v1/privacy/redaction_jobs";
  private static final String OBJECTS = "objects";
  private static final String VALIDATION_BEHAVIOR = "validation_behavior";
  private static final int MAX_OBJECT_COUNT = 10;
  private static final Map<String, ObjectType> TYPES_BY_COLLECTION =
      Map.of(
          "charges", ObjectType.CHARGE,
          "customers", ObjectType.CUSTOMER,
          "payment_intents", ObjectType.PAYMENT_INTENT,
          "payment_methods", ObjectType.PAYMENT_METHOD,
          "setup_intents", ObjectType.SETUP_INTENT);

  private final CustomerServices services;
  private final CustomerCalls calls;
  private final CustomerStore store;

  RedactionJobEndpoints(CustomerServices services) {
    this.services = services;
    this.calls = services.calls();
    this.store = services.store();
  }

  void addRoutes(Router router) {
    calls.addRoute(router, "POST", PATH, this::createJob);
    calls.addRoute(router, "GET", PATH + "/{id}", this::retrieveJob);
    calls.addRoute(router, "POST", PATH + "/{id}/run", this::runJob);
    calls.addRoute(router, "POST", PATH + "/{id}/cancel", this::cancelJob);
  }

  private void createJob(ApiCall call) {
    RedactionJob job = parseJob(call.getParameters());
    Operation creation =
        CustomerStore.createChange(
                0, CustomerChange.newBuilder().setType(CustomerChange.Type.REDACTION_CREATED))
            .setEncryptedCard(services.personalData().encryptContent(job))
            .build();
    calls.serveChange(
        createRequest(call),
        () ->
            forEachObject(job, id -> requireObject(call.getMerchant(), id))
                .thenApply(_ -> creation));
  }

  private void retrieveJob(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    calls.respondWithObject(call, readJob(call), Expansions.NONE);
  }

  /** A run that was interrupted leaves the status {@code redacting}, and the next one resumes. */
  private void runJob(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    OperationRequest request = createRequest(call);
    calls.serveErasure(
        request,
        calls.skipIfRepeated(
            request,
            () ->
                readJob(call)
                    .thenCompose(job -> startJob(call.getMerchant(), job))
                    .thenCompose(job -> finishJob(call.getMerchant(), job))));
  }

  private CompletableFuture<Operation> startJob(Merchant merchant, Operation job) {
    if (CustomerChanges.hasType(job, CustomerChange.Type.REDACTION_CANCELED)) {
      throw createStateError("run", job);
    }
    return CustomerChanges.hasType(job, CustomerChange.Type.REDACTION_CREATED)
        ? store.submitStep(
            merchant, CustomerStore.createNextChange(job, CustomerChange.Type.REDACTION_STARTED))
        : CompletableFuture.completedFuture(job);
  }

  private CompletableFuture<Operation> finishJob(Merchant merchant, Operation job) {
    if (CustomerChanges.hasType(job, CustomerChange.Type.REDACTION_SUCCEEDED)) {
      return CompletableFuture.completedFuture(job);
    }
    return forEachObject(
            services.personalData().readRedactionJob(job),
            id -> services.eraser().redactObject(merchant, id))
        .thenApply(_ ->
            CustomerStore.createNextChange(job, CustomerChange.Type.REDACTION_SUCCEEDED).build());
  }

  private void cancelJob(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    calls.serveChange(
        createRequest(call),
        () ->
            readJob(call)
                .thenApply(job -> {
                  if (!CustomerChanges.hasType(job, CustomerChange.Type.REDACTION_CREATED)) {
                    throw createStateError("canceled", job);
                  }
                  return CustomerStore.createNextChange(job, CustomerChange.Type.REDACTION_CANCELED)
                      .build();
                }));
  }

  private static RedactionJob parseJob(Parameters parameters) {
    parameters.requireKnownKeys(Set.of(OBJECTS, VALIDATION_BEHAVIOR));
    Parameters objects =
        parameters.requireObject(OBJECTS).requireKnownKeys(TYPES_BY_COLLECTION.keySet());
    RedactionJob.Builder job =
        RedactionJob.newBuilder()
            .setValidationBehavior(
                Objects.requireNonNullElse(
                    parameters.findChoice(VALIDATION_BEHAVIOR, List.of("error", "fix")), "error"));
    int objectCount = 0;
    for (String collection : objects.getKeys()) {
      List<String> ids = objects.getTextList(collection);
      job.addCollectionsBuilder().setName(collection).addAllIds(ids);
      objectCount += ids.size();
    }
    if (objectCount < 1 || objectCount > MAX_OBJECT_COUNT) {
      throw parameters.createError(OBJECTS, "it must have 1 to " + MAX_OBJECT_COUNT + " ids");
    }
    return job.build();
  }

  /** Runs {@code action} for one object after the other. */
  private static CompletableFuture<?> forEachObject(
      RedactionJob job, Function<ObjectId, CompletableFuture<?>> action) {
    CompletableFuture<?> result = CompletableFuture.completedFuture(null);
    for (RedactionJob.Collection collection : job.getCollectionsList()) {
      ObjectType type = Objects.requireNonNull(TYPES_BY_COLLECTION.get(collection.getName()));
      for (String id : collection.getIdsList()) {
        String parameterName = OBJECTS + "[" + collection.getName() + "]";
        result = result.thenCompose(_ -> action.apply(new ObjectId(type, id, parameterName)));
      }
    }
    return result;
  }

  private CompletableFuture<?> requireObject(Merchant merchant, ObjectId id) {
    if (id.type() == ObjectType.PAYMENT_METHOD) {
      return services.cards().findCardToErase(merchant, id);
    }
    return store
        .findOperation(merchant, FindOperation.newBuilder().setReference(id.getReference()))
        .thenAccept(found -> {
          if (!found.hasView() || !id.type().existsFor(found.getView().getOperation())) {
            throw id.createMissingError();
          }
        });
  }

  private CompletableFuture<Operation> readJob(ApiCall call) {
    ObjectId id = ObjectId.fromPath(ObjectType.REDACTION_JOB, call);
    return store
        .readRecords(call.getMerchant(), ReadCustomer.newBuilder().setReference(id.getReference()))
        .thenApply(records -> {
          if (!CustomerChanges.isRedactionJob(records.getObject())) {
            throw id.createMissingError();
          }
          return records.getObject();
        });
  }

  private OperationRequest createRequest(ApiCall call) {
    return calls.createRequest(call, ObjectType.REDACTION_JOB, Expansions.NONE);
  }

  private static ApiException createStateError(String participle, Operation job) {
    return new ApiException(
        ApiError.ofStatus(
            400,
            "This redaction job cannot be %s, because its status is %s."
                .formatted(participle, CustomerWriter.getRedactionStatus(job))));
  }
}
