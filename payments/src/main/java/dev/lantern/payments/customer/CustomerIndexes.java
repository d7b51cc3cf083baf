package dev.lantern.payments.customer;

import dev.lantern.payments.account.SubsetListings;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerIndex;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each merchant's customers and SetupIntents in the order of their creation: all of them, the
 * customers with one email address, and the SetupIntents of one customer.
 */
public final class CustomerIndexes {
  private final ShardStorage storage;

  CustomerIndexes(ShardStorage storage) {
    this.storage = storage;
  }

  /** Returns the entries that {@code query} selects, and one more if there is one. */
  public ListEntries findEntries(ListOperations query) {
    return ListEntries.newBuilder()
        .addAllEntries(
            SubsetListings.scanCursors(
                storage,
                query,
                query.getLimit() + 1,
                cursor ->
                    TableKeys.createIndexKey(
                        query.getMerchant(), query.getCustomerIndex(), cursor)))
        .build();
  }

  /** Moves an object from the indexes of its {@code previous} change to those of {@code latest}. */
  void updateEntries(@Nullable Operation previous, Operation latest) {
    List<CustomerIndex> oldIndexes = previous == null ? List.of() : listIndexes(previous);
    List<CustomerIndex> newIndexes = listIndexes(latest);
    ListCursor cursor =
        ListCursor.newBuilder()
            .setTimeMs(CustomerChanges.getObjectCreatedAtMs(latest))
            .setReference(CustomerChanges.getObjectReference(latest))
            .build();
    for (CustomerIndex index : oldIndexes) {
      if (!newIndexes.contains(index)) {
        storage.deleteEntry(TableKeys.createIndexKey(latest.getMerchant(), index, cursor));
      }
    }
    for (CustomerIndex index : newIndexes) {
      if (!oldIndexes.contains(index)) {
        storage.putEntry(
            TableKeys.createIndexKey(latest.getMerchant(), index, cursor), new byte[0]);
      }
    }
  }

  private static List<CustomerIndex> listIndexes(Operation latest) {
    if (CustomerChanges.hasType(latest, CustomerChange.Type.CUSTOMER_DELETED)
        || CustomerChanges.isRedactionJob(latest)) {
      return List.of();
    }
    boolean isSetup = CustomerChanges.isSetup(latest);
    CustomerChange change = latest.getCustomerChange();
    long filter = isSetup ? change.getCustomerReference() : change.getEmailHash();
    CustomerIndex all = CustomerIndex.newBuilder().setHasSetupIntents(isSetup).build();
    return filter == 0 ? List.of(all) : List.of(all, all.toBuilder().setFilter(filter).build());
  }
}
