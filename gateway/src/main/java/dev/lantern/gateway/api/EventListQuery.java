package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One request for a page of events. The shards list operations, and one can have several events, so
 * a page can begin or end inside an operation.
 */
final class EventListQuery {
  private final OperationStore store;
  private final ApiCall call;
  private final ListParameters parameters;
  private final ListOperations.Builder query;
  private final int limit;
  private final BiConsumer<JsonGenerator, Event> writer;
  private final boolean hasSubsetListings;
  private List<EventType> types;
  private @Nullable Event cursorEvent;

  EventListQuery(
      OperationStore store,
      ApiCall call,
      ListParameters parameters,
      List<EventType> types,
      boolean hasSubsetListings,
      BiConsumer<JsonGenerator, Event> writer) {
    this.store = store;
    this.call = call;
    this.parameters = parameters;
    this.query = parameters.getQuery();
    this.limit = query.getLimit();
    this.types = types;
    this.hasSubsetListings = hasSubsetListings;
    this.writer = writer;
  }

  void respondWithPage() {
    ObjectId cursorId = parameters.getCursorId();
    if (cursorId == null) {
      readOperations(limit);
      return;
    }
    store.findEvent(
        call,
        cursorId,
        event -> {
          cursorEvent = event;
          ListCursor cursor = getCursor(event.getOperation());
          // The bound is exclusive, and the cursor's operation can have further events.
          long reference = cursor.getReference() + (query.getOldestFirst() ? -1 : 1);
          parameters.restrictToFollowing(cursor.toBuilder().setReference(reference).build());
          readOperations(limit + 1);
        });
  }

  private void readOperations(int count) {
    List<Listing> listings =
        types.stream()
            .map(hasSubsetListings ? EventType::getSmallestListings : EventType::getListings)
            .flatMap(List::stream)
            .filter(
                listing -> hasSubsetListings || listing.getNumber() <= Listing.REFUND_FAILED_VALUE)
            .distinct()
            .toList();
    if (listings.isEmpty()) {
      ListQuery.respondWithList(call, List.of(), false, writer);
    } else {
      store.listOperations(
          call, query.clearListings().addAllListings(listings).setLimit(count), this::handlePage);
    }
  }

  private void handlePage(OperationPage page) {
    List<Event> events = new ArrayList<>();
    for (OperationView view : page.getViewsList()) {
      List<Event> candidates = Event.listEvents(view);
      (query.getOldestFirst() ? candidates : candidates.reversed())
          .stream().filter(this::isSelected).forEach(events::add);
    }
    if (events.isEmpty() && page.getHasMore() && page.getViewsCount() > 0) {
      skipPage(page);
      return;
    }
    List<Event> items = events.subList(0, Math.min(limit, events.size()));
    ListQuery.respondWithList(
        call,
        query.getOldestFirst() ? items.reversed() : items,
        page.getHasMore() || events.size() > limit,
        writer);
  }

  /**
   * Continues after operations without a selected event, because an empty page would end an SDK's
   * pagination. Such are the captures among approvals, and the operations of an earlier release.
   */
  private void skipPage(OperationPage page) {
    if (!query.getOldestFirst() && page.getViewsCount() >= ListParameters.MAX_LIMIT) {
      // What follows a full page of an earlier release is of that release too.
      List<Operation> operations =
          page.getViewsList().stream().map(OperationView::getOperation).toList();
      types =
          types.stream().filter(type -> !operations.stream().allMatch(type::isNewerThan)).toList();
    }
    parameters.restrictToFollowing(getCursor(page.getViewsList().getLast().getOperation()));
    readOperations(ListParameters.MAX_LIMIT);
  }

  private boolean isSelected(Event event) {
    if (cursorEvent != null
        && cursorEvent.getOperation().getReference() == event.getOperation().getReference()) {
      int distance = event.type().getIndex() - cursorEvent.type().getIndex();
      if (query.getOldestFirst() ? distance <= 0 : distance >= 0) {
        return false;
      }
    }
    return types.contains(event.type());
  }

  private static ListCursor getCursor(Operation operation) {
    // All event listings have the same order.
    return Operations.getCursor(operation, Listing.PAYMENT_SUCCEEDED);
  }
}
