package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.DisputeWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.proto.Dispute;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import java.util.List;
import java.util.Set;

/** The endpoints of Disputes. Only an acquirer's report creates or changes one. */
final class DisputeEndpoints {
  private static final List<String> EXPANDABLE_PATHS = List.of(Expansions.CHARGE);

  private final OperationStore store;
  private final ApiFormat format;
  private final DisputeWriter writer;

  DisputeEndpoints(OperationStore store, ApiFormat format, boolean isLiveMode) {
    this.store = store;
    this.format = format;
    this.writer = new DisputeWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/disputes", this::listDisputes);
    router.addRoute("GET", "/v1/disputes/{id}", this::retrieveDispute);
  }

  private void retrieveDispute(ApiCall call) {
    Parameters parameters = call.getParameters().requireKnownKeys(Set.of("expand"));
    Expansions expansions = Expansions.parseExpansions(parameters, EXPANDABLE_PATHS);
    store.findCurrent(
        call,
        ObjectId.fromPath(ObjectType.DISPUTE, call),
        view -> call.respondWithObject(json -> writer.writeDispute(json, view, expansions)));
  }

  private void listDisputes(ApiCall call) {
    Expansions expansions = Expansions.parseItemExpansions(call.getParameters(), EXPANDABLE_PATHS);
    ListQuery query =
        new ListQuery(
            store,
            call,
            ObjectType.DISPUTE,
            Set.of("charge", "payment_intent", "expand"),
            (json, view) -> writer.writeDispute(json, view, expansions));
    ObjectId paymentId = RefundEndpoints.findPaymentId(call.getParameters());
    if (paymentId != null) {
      store.findCurrent(
          call,
          paymentId,
          payment ->
              query.respondWithOperations(
                  payment.getState().getDisputesList().stream()
                      .map(DisputeEndpoints::describeOpening)
                      .toList()));
    } else if (format.hasFormat4()) {
      query.respondWithListings(List.of(Listing.DISPUTES));
    } else {
      query.respondWithOperations(List.of());
    }
  }

  /** Returns the fields of the dispute's first record that give its position in the list. */
  private static Operation describeOpening(Dispute dispute) {
    return Operation.newBuilder()
        .setReference(dispute.getReference())
        .setCreatedAtMs(dispute.getCreatedAtMs())
        .build();
  }
}
