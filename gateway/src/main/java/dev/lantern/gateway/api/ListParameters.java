package dev.lantern.gateway.api;

import static dev.lantern.payments.account.MerchantListings.CURSOR_ORDER;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The parameters that every list has: its limit, its cursor and its {@code created} range. */
final class ListParameters {
  private static final Set<String> KEYS =
      Set.of("limit", "starting_after", "ending_before", "created");
  static final int DEFAULT_LIMIT = 10;
  static final int MAX_LIMIT = 100;
  private static final long MAX_UNIX_SECONDS = 100_000_000_000L;

  private final ListOperations.Builder query = ListOperations.newBuilder();
  private final @Nullable ObjectId cursorId;

  /** Validates the call's parameters, among which {@code filterKeys} are the endpoint's own. */
  ListParameters(ApiCall call, ObjectType type, Set<String> filterKeys) {
    Set<String> knownKeys = new HashSet<>(KEYS);
    knownKeys.addAll(filterKeys);
    Parameters parameters = call.getParameters().requireKnownKeys(knownKeys);
    Long limit = parameters.findInteger("limit", 0, MAX_LIMIT);
    String endingBefore = parameters.findText("ending_before");
    if (endingBefore != null && parameters.findText("starting_after") != null) {
      throw parameters.createError("ending_before", "it cannot be combined with starting_after");
    }
    String cursorKey = endingBefore == null ? "starting_after" : "ending_before";
    String cursorText = parameters.findText(cursorKey);
    this.cursorId = cursorText == null ? null : new ObjectId(type, cursorText, cursorKey);
    // Spree tests its API key with limit=0.
    query
        .setLimit(limit == null ? DEFAULT_LIMIT : Math.max(1, limit.intValue()))
        .setOldestFirst(endingBefore != null);
    parseCreatedRange(parameters);
  }

  /** Returns the query so far, to which the caller adds its listings. */
  ListOperations.Builder getQuery() {
    return query;
  }

  @Nullable ObjectId getCursorId() {
    return cursorId;
  }

  /** Keeps only the entries that follow {@code cursor} in the query's direction. */
  void restrictToFollowing(ListCursor cursor) {
    // No list may have shown the cursor yet, so shards may still add entries before it.
    query.setMinJournalTimeMs(cursor.getTimeMs() + 1);
    if (query.getOldestFirst()) {
      restrictNewerThan(cursor);
    } else {
      restrictOlderThan(cursor);
    }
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
}
