package dev.lantern.gateway.api;

import static dev.lantern.payments.account.MerchantListings.CURSOR_ORDER;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One request for a page of a list: its limit, its cursor and its {@code created} range. */
final class ListQuery {
  private static final Set<String> KEYS =
      Set.of("limit", "starting_after", "ending_before", "created");
  private static final long DEFAULT_LIMIT = 10;
  private static final long MAX_LIMIT = 100;
  private static final long MAX_UNIX_SECONDS = 100_000_000_000L;

  private final OperationStore store;
  private final ApiCall call;
  private final Listing order;
  private final BiConsumer<JsonGenerator, OperationView> writer;
  private final ListOperations.Builder query = ListOperations.newBuilder();
  private final @Nullable ObjectId cursorId;

  /** Validates the call's parameters, among which {@code filterKeys} are the endpoint's own. */
  ListQuery(
      OperationStore store,
      ApiCall call,
      ObjectType type,
      Set<String> filterKeys,
      BiConsumer<JsonGenerator, OperationView> writer) {
    this.store = store;
    this.call = call;
    this.writer = writer;
    this.order =
        switch (type) {
          case PAYMENT_INTENT, CHARGE, PAYMENT_METHOD -> Listing.PAYMENTS;
          case REFUND -> Listing.REFUNDS;
          case BALANCE_TRANSACTION, EVENT -> Listing.PAYMENT_SUCCEEDED;
        };
    Set<String> knownKeys = new HashSet<>(KEYS);
    knownKeys.addAll(filterKeys);
    Parameters parameters = call.getParameters().requireKnownKeys(knownKeys);
    Long limit = parameters.findInteger("limit", 1, MAX_LIMIT);
    String endingBefore = parameters.findText("ending_before");
    if (endingBefore != null && parameters.findText("starting_after") != null) {
      throw parameters.createError("ending_before", "it cannot be combined with starting_after");
    }
    String cursorKey = endingBefore == null ? "starting_after" : "ending_before";
    String cursorText = parameters.findText(cursorKey);
    this.cursorId = cursorText == null ? null : new ObjectId(type, cursorText, cursorKey);
    query
        .setLimit(Math.toIntExact(Objects.requireNonNullElse(limit, DEFAULT_LIMIT)))
        .setOldestFirst(endingBefore != null);
    parseCreatedRange(parameters);
  }

  /** Answers with a page of {@code listings}, merged over all shards. */
  void respondWithListings(List<Listing> listings) {
    resolveCursor(() -> {
      if (listings.isEmpty()) {
        respondWithPage(List.of(), false);
      } else {
        store.listOperations(
            call,
            query.addAllListings(listings),
            page -> respondWithPage(page.getViewsList(), page.getHasMore()));
      }
    });
  }

  /** Answers with a page of {@code operations}, which are the whole list. */
  void respondWithOperations(List<Operation> operations) {
    resolveCursor(() ->
        store.readPage(
            call,
            query.addListings(order).build(),
            operations.stream().map(operation -> Operations.getCursor(operation, order)).toList(),
            page -> respondWithPage(page.getViewsList(), page.getHasMore())));
  }

  private void parseCreatedRange(Parameters parameters) {
    if (!parameters.isObject("created")) {
      restrictSeconds(parameters, "created", 0, 1);
      return;
    }
    Parameters range =
        parameters.requireObject("created").requireKnownKeys(Set.of("gt", "gte", "lt", "lte"));
    restrictSeconds(range, "gt", 1, MAX_UNIX_SECONDS);
    restrictSeconds(range, "gte", 0, MAX_UNIX_SECONDS);
    restrictSeconds(range, "lt", -MAX_UNIX_SECONDS, 0);
    restrictSeconds(range, "lte", -MAX_UNIX_SECONDS, 1);
  }

  /**
   * Keeps the seconds from value + {@code startOffset} up to but excluding value + {@code
   * endOffset}.
   */
  private void restrictSeconds(
      Parameters parameters, String key, long startOffset, long endOffset) {
    Long seconds = parameters.findInteger(key, 0, MAX_UNIX_SECONDS);
    if (seconds == null) {
      return;
    }
    if (seconds + startOffset > 0) {
      restrictNewerThan(
          ListCursor.newBuilder()
              .setTimeMs(TimeUnit.SECONDS.toMillis(seconds + startOffset) - 1)
              .setReference(AcquirerReferences.MAX_REFERENCE)
              .build());
    }
    restrictOlderThan(
        ListCursor.newBuilder().setTimeMs(TimeUnit.SECONDS.toMillis(seconds + endOffset)).build());
  }

  private void restrictNewerThan(ListCursor bound) {
    if (!query.hasNewerThan() || CURSOR_ORDER.compare(bound, query.getNewerThan()) > 0) {
      query.setNewerThan(bound);
    }
  }

  private void restrictOlderThan(ListCursor bound) {
    if (!query.hasOlderThan() || CURSOR_ORDER.compare(bound, query.getOlderThan()) < 0) {
      query.setOlderThan(bound);
    }
  }

  private void resolveCursor(Runnable continuation) {
    if (cursorId == null) {
      continuation.run();
      return;
    }
    store.findCursor(
        call,
        cursorId,
        order,
        cursor -> {
          if (query.getOldestFirst()) {
            restrictNewerThan(cursor);
          } else {
            restrictOlderThan(cursor);
          }
          continuation.run();
        });
  }

  /** A page is always newest first, whichever way the client is paging. */
  private void respondWithPage(List<OperationView> views, boolean hasMore) {
    respondWithList(call, query.getOldestFirst() ? views.reversed() : views, hasMore, writer);
  }

  static <T> void respondWithList(
      ApiCall call, List<T> items, boolean hasMore, BiConsumer<JsonGenerator, T> writer) {
    call.respondWithObject(json -> {
      json.writeStartObject()
          .writeStringProperty("object", "list")
          .writeStringProperty("url", call.getHead().getPath())
          .writeBooleanProperty("has_more", hasMore)
          .writeArrayPropertyStart("data");
      items.forEach(item -> writer.accept(json, item));
      json.writeEndArray().writeEndObject();
    });
  }
}
