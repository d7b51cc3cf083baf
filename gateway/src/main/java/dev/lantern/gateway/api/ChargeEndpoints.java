package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ChargeWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The retrieval of a Charge. {@link RefundEndpoints} has the paths below it. */
final class ChargeEndpoints {
  private final OperationStore store;
  private final ChargeWriter writer;

  ChargeEndpoints(OperationStore store, boolean isLiveMode) {
    this.store = store;
    this.writer = new ChargeWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/charges/{id}", this::retrieveCharge);
  }

  private void retrieveCharge(ApiCall call) {
    Parameters parameters = call.getParameters().requireKnownKeys(Set.of("expand"));
    Expansions expansions = Expansions.parseExpansions(parameters, Expansions.CHARGE_PATHS);
    ObjectId id = ObjectId.fromPath(ObjectType.CHARGE, call);
    if (!expansions.containsField(Expansions.REFUNDS) && !call.includesLists()) {
      store.findCurrent(call, id, view -> respondWithCharge(call, view, expansions, null));
      return;
    }
    ListOperations firstPage =
        ListOperations.newBuilder()
            .setMerchant(call.getMerchant().number())
            .addListings(Listing.REFUNDS)
            .setLimit(ListParameters.DEFAULT_LIMIT)
            .build();
    store.findWithFollowUps(
        call,
        id,
        found ->
            store.readPage(
                call,
                firstPage,
                found.getFollowUpsList().stream()
                    .filter(ObjectType.REFUND::existsFor)
                    .map(refund -> Operations.getCursor(refund, Listing.REFUNDS))
                    .toList(),
                refunds -> respondWithCharge(call, found.getView(), expansions, refunds)));
  }

  private void respondWithCharge(
      ApiCall call, OperationView view, Expansions expansions, @Nullable OperationPage refunds) {
    call.respondWithObject(json -> writer.writeCharge(json, view, expansions, refunds));
  }
}
