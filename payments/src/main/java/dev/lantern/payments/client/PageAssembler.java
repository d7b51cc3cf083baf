package dev.lantern.payments.client;

import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadOperations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Turns the entries of a listing into one page, within the query's limit and a size limit. */
final class PageAssembler {
  /** A page of 100 is full if its stored objects have at most 5 KiB each. */
  static final int MAX_PAGE_BYTES = 512 * 1024;

  private final int merchant;
  private final boolean isEventListing;
  private final int entryCount;

  /** The entries within the query's limit, in the page's order. */
  private final List<ListCursor> pageEntries;

  private final List<Long> references;

  PageAssembler(ListOperations query, List<ListCursor> entries) {
    List<ListCursor> matches =
        entries.stream().filter(entry -> MerchantListings.isWithinBounds(query, entry)).toList();
    this.merchant = query.getMerchant();
    this.isEventListing = Operations.isEventListing(query.getListings(0));
    this.entryCount = matches.size();
    this.pageEntries =
        matches.stream().sorted(MerchantListings.getOrder(query)).limit(query.getLimit()).toList();
    this.references = pageEntries.stream().map(ListCursor::getReference).toList();
  }

  /** Returns the time of the page's newest entry, unless the page is empty. */
  OptionalLong findNewestTimeMs() {
    return pageEntries.stream().mapToLong(ListCursor::getTimeMs).max();
  }

  /** Returns each shard's read, with a share of the size limit in proportion to its entries. */
  Map<Integer, ReadOperations> createReads() {
    Map<Integer, ReadOperations> reads = new TreeMap<>();
    references.stream()
        .collect(Collectors.groupingBy(References::getShard))
        .forEach((shard, shardReferences) ->
            reads.put(
                shard,
                ReadOperations.newBuilder()
                    .setMerchant(merchant)
                    .addAllReferences(shardReferences)
                    .setAsEvents(isEventListing)
                    .setMaxBytes(MAX_PAGE_BYTES / references.size() * shardReferences.size())
                    .build()));
    return reads;
  }

  /** Ends the page before the first entry that a shard left out, so that paging skips none. */
  OperationPage mergeParts(List<OperationPage> parts) {
    Map<Long, OperationView> viewsByReference = new HashMap<>();
    for (OperationPage part : parts) {
      part.getViewsList()
          .forEach(view -> viewsByReference.put(getListedReference(view.getOperation()), view));
    }
    OperationPage.Builder page = OperationPage.newBuilder();
    int byteCount = 0;
    for (long reference : references) {
      OperationView view = viewsByReference.get(reference);
      if (view == null || byteCount >= MAX_PAGE_BYTES) {
        break;
      }
      page.addViews(view);
      byteCount += view.getSerializedSize();
    }
    return page.setHasMore(page.getViewsCount() < entryCount).build();
  }

  /** The entry of a PaymentIntent is read as its latest revision. */
  private long getListedReference(Operation operation) {
    return isEventListing ? operation.getReference() : Revisions.getRootReference(operation);
  }
}
