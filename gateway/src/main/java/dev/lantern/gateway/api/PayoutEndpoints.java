package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PayoutWriter;
import dev.lantern.payments.payout.TransactionPages;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.ReadTransactions;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JsonGenerator;

/** The endpoints of Payouts. Only the operator's runs create them. */
record PayoutEndpoints(TransactionStore store, boolean isLiveMode) {
  private static final List<String> STATUSES =
      List.of("paid", "failed", "pending", "in_transit", "canceled");

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/payouts", this::listPayouts);
    router.addRoute("GET", "/v1/payouts/{id}", this::retrievePayout);
  }

  private void listPayouts(ApiCall call) {
    ListParameters parameters = new ListParameters(call, ObjectType.PAYOUT, Set.of("status"));
    String status = call.getParameters().findChoice("status", STATUSES);
    ReadTransactions.Builder request =
        ReadTransactions.newBuilder().addPostingTypes(Posting.Type.PAYOUT);
    if (status != null) {
      request.setIsFailedPayout(status.equals("failed"));
    }
    Runnable respond =
        () ->
            store.respondWithPage(
                call,
                request.setQuery(parameters.getQuery().addListings(Listing.PAYOUT_EVENTS)),
                this::writePayout);
    ObjectId cursorId = parameters.getCursorId();
    boolean hasPayouts = status == null || status.equals("paid") || status.equals("failed");
    if (!hasPayouts || !store.format().hasFormat4()) {
      ListQuery.respondWithList(call, List.of(), false, this::writePayout);
    } else if (cursorId == null) {
      respond.run();
    } else {
      store.findPayout(
          call,
          cursorId,
          found -> {
            parameters.restrictToFollowing(TransactionPages.getCursor(found.getView()));
            respond.run();
          });
    }
  }

  private void retrievePayout(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    store.findPayout(
        call,
        ObjectId.fromPath(ObjectType.PAYOUT, call),
        found -> call.respondWithObject(json -> writePayout(json, found.getView())));
  }

  private void writePayout(JsonGenerator json, OperationView view) {
    PayoutWriter.writePayout(
        json, view.hasLatestChange() ? view.getLatestChange() : view.getOperation(), isLiveMode);
  }
}
