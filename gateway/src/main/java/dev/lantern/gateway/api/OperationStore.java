package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.objects.EventIds;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The endpoints' only way to read from the shards. Every query is restricted to the merchant of its
 * call, and a timeout answers the call with a retryable error.
 */
final class OperationStore {
  /**
   * An id from a request.
   *
   * @param parameterName the parameter that held it, or null for the path
   */
  record ObjectId(ObjectType type, String text, @Nullable String parameterName) {
    static ObjectId fromPath(ObjectType type, ApiCall call) {
      return new ObjectId(type, call.getPathId(), null);
    }

    /** Returns the reference in the id, whose shard need not exist. */
    long getReference() {
      return type.parseId(text).orElseThrow(this::createMissingError);
    }

    /** Returns the same error whether the object does not exist or is another merchant's. */
    ApiException createMissingError() {
      return parameterName == null
          ? ApiException.ofMissingResource(type.getLabel(), text)
          : ApiException.ofMissingResource(type.getLabel(), text, parameterName);
    }
  }

  private final PaymentQueries queries;
  private final int paymentShardCount;

  OperationStore(PaymentQueries queries, int paymentShardCount) {
    this.queries = queries;
    this.paymentShardCount = paymentShardCount;
  }

  /** Returns the reference in {@code id}, whose shard exists. */
  long parseReference(ObjectId id) {
    OptionalLong reference = id.type().parseId(id.text());
    int shard = References.getShard(reference.orElse(0));
    if (shard < 1 || shard > paymentShardCount) {
      throw id.createMissingError();
    }
    return reference.orElseThrow();
  }

  /** Finds the current state of an object, or answers the call with {@code resource_missing}. */
  void findCurrent(ApiCall call, ObjectId id, Consumer<OperationView> onFound) {
    findObject(call, id, FindOperation.newBuilder(), found -> onFound.accept(found.getView()));
  }

  /** Answers with {@code error}, which carries the current state of the payment {@code id}. */
  void respondWithPaymentError(
      ApiCall call, ObjectId id, ApiError error, BiConsumer<JsonGenerator, OperationView> writer) {
    findCurrent(
        call,
        id,
        view ->
            call.respond(
                error.createResponse(
                    json -> writer.accept(json.writeName(id.type().getLabel()), view))));
  }

  /** Finds an object as its own operation left it, without a replication round if it is final. */
  void findOriginal(ApiCall call, ObjectId id, Consumer<OperationView> onFound) {
    FindOperation.Builder query = FindOperation.newBuilder().setAsEvent(true);
    findObject(call, id, query, found -> onFound.accept(found.getView()));
  }

  /** As {@link #findOriginal}, but it is the supplier that throws {@code resource_missing}. */
  void findOriginalLazily(ApiCall call, ObjectId id, Consumer<Supplier<OperationView>> onResult) {
    findOperation(
        call,
        selectObject(id, FindOperation.newBuilder().setAsEvent(true)),
        response -> onResult.accept(() -> requireObject(id, response).getView()));
  }

  /** Finds a PaymentIntent's content without a replication round, so it can be stale. */
  void findLatestRevision(ApiCall call, ObjectId id, Consumer<Optional<OperationView>> onResult) {
    findOperation(
        call,
        selectObject(id, FindOperation.newBuilder().setAsEvent(true).setReadsIntentOnly(true)),
        response ->
            onResult.accept(
                isObject(id, response) ? Optional.of(response.getView()) : Optional.empty()));
  }

  /** Finds an event, which is one of those of its operation. */
  void findEvent(ApiCall call, ObjectId id, Consumer<Event> onFound) {
    Consumer<OperationView> selectEvent =
        view ->
            onFound.accept(
                Event.listEvents(view).stream()
                    .filter(event -> EventIds.formatId(event).equals(id.text()))
                    .findFirst()
                    .orElseThrow(id::createMissingError));
    findOriginal(
        call,
        id,
        view -> {
          if (EventIds.isCaptureEventId(id.text(), view.getOperation())) {
            findCapture(call, id, selectEvent);
          } else {
            selectEvent.accept(view);
          }
        });
  }

  /** Finds the capture of the payment in {@code id}, as it left that payment. */
  private void findCapture(ApiCall call, ObjectId id, Consumer<OperationView> onFound) {
    findCurrent(
        call,
        id,
        payment -> {
          long reference = payment.getState().getCaptureReference();
          if (reference == 0) {
            throw id.createMissingError();
          }
          findOperation(
              call,
              FindOperation.newBuilder().setAsEvent(true).setReference(reference),
              response -> onFound.accept(requireObject(id, response).getView()));
        });
  }

  /** Finds the position of an object in {@code listing}, without a replication round. */
  void findCursor(ApiCall call, ObjectId id, Listing listing, Consumer<ListCursor> onFound) {
    findObject(
        call,
        id,
        FindOperation.newBuilder()
            .setAsEvent(true)
            .setReadsIntentOnly(!Operations.isEventListing(listing)),
        found -> onFound.accept(Operations.getCursor(found.getView().getOperation(), listing)));
  }

  /** Finds a payment together with its capture, cancellation and refunds. */
  void findWithFollowUps(ApiCall call, ObjectId id, Consumer<FindOperationResponse> onFound) {
    findObject(call, id, FindOperation.newBuilder().setWithFollowUps(true), onFound);
  }

  /** Finds the operation that used {@code key}; the response has no view if none did. */
  void findByKey(ApiCall call, ByteString key, Consumer<FindOperationResponse> onResponse) {
    findOperation(call, FindOperation.newBuilder().setIdempotencyKey(key), onResponse);
  }

  /**
   * Precedes a final error for a request with {@code key}. Finds the key's operation in the state
   * of its first response. If there is none, no earlier request can create one (P9).
   */
  void findOrFenceKey(ApiCall call, ByteString key, Consumer<FindOperationResponse> onResponse) {
    queries.findOperation(
        FindOperation.newBuilder()
            .setMerchant(call.getMerchant().number())
            .setIdempotencyKey(key)
            .setAsEvent(true)
            .setFencesKey(true)
            .build(),
        call.guardCallback(response -> {
          if (response.getIsFenceRefused()) {
            call.respond(RefusalReason.JOURNAL_QUOTA.createResponse());
          } else {
            onResponse.accept(response);
          }
        }),
        call::respondUnavailable);
  }

  /** As {@link #findOrFenceKey}, but a key that a restore may have lost counts as unused. */
  void findKeyHolder(ApiCall call, ByteString key, Consumer<Optional<Operation>> onResult) {
    findOrFenceKey(
        call,
        key,
        response ->
            onResult.accept(
                response.hasView()
                    ? Optional.of(response.getView().getOperation())
                    : Optional.empty()));
  }

  void listOperations(ApiCall call, ListOperations.Builder query, Consumer<OperationPage> onPage) {
    queries.listOperations(
        query.setMerchant(call.getMerchant().number()).build(),
        call.guardCallback(onPage),
        call::respondUnavailable);
  }

  /** Reads a page of {@code entries}, which an earlier read found for the call's merchant. */
  void readPage(
      ApiCall call,
      ListOperations query,
      List<ListCursor> entries,
      Consumer<OperationPage> onPage) {
    queries.readPage(query, entries, call.guardCallback(onPage), call::respondUnavailable);
  }

  void getBalance(ApiCall call, Consumer<Balance> onBalance) {
    queries.getBalance(
        call.getMerchant().number(), call.guardCallback(onBalance), call::respondUnavailable);
  }

  private void findObject(
      ApiCall call,
      ObjectId id,
      FindOperation.Builder query,
      Consumer<FindOperationResponse> onFound) {
    findOperation(
        call, selectObject(id, query), response -> onFound.accept(requireObject(id, response)));
  }

  private FindOperation.Builder selectObject(ObjectId id, FindOperation.Builder query) {
    return query
        .setReference(parseReference(id))
        .setFindsLatestRevision(id.type() == ObjectType.PAYMENT_INTENT);
  }

  /** The reference of a later attempt is in the id of its Charge, but of no PaymentIntent. */
  private static boolean isObject(ObjectId id, FindOperationResponse response) {
    Operation operation = response.getView().getOperation();
    return response.hasView()
        && id.type().existsFor(operation)
        && (!operation.hasRevision()
            || id.type() != ObjectType.PAYMENT_INTENT
            || operation.getRevision().getRootReference() == id.getReference());
  }

  private static FindOperationResponse requireObject(ObjectId id, FindOperationResponse response) {
    if (!isObject(id, response)) {
      throw id.createMissingError();
    }
    return response;
  }

  private void findOperation(
      ApiCall call, FindOperation.Builder query, Consumer<FindOperationResponse> onResponse) {
    queries.findOperation(
        query.setMerchant(call.getMerchant().number()).build(),
        call.guardCallback(response -> {
          if (response.getMayBeLost()) {
            call.respond(RefusalReason.RECOVERY_HOLD.createResponse());
          } else {
            onResponse.accept(response);
          }
        }),
        call::respondUnavailable);
  }
}
