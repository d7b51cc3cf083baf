package dev.lantern.payments.account;

import dev.lantern.payments.proto.StoredAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the sources that one replica's cached accounts refer to. The ids are never stored. The
 * table grows by one row for each currency of each batch, a few dozen a day.
 */
final class FundsSourceTable {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Row(FundsSource source, byte[] encodedFields) {}

  private final Map<FundsSource, Integer> idsBySource = new HashMap<>();
  private final List<Row> rows = new ArrayList<>();

  /** Returns the id of {@code source}, which the first call assigns. */
  int getId(FundsSource source) {
    return idsBySource.computeIfAbsent(source, this::addRow);
  }

  FundsSource getSource(int sourceId) {
    return rows.get(sourceId).source();
  }

  /** Returns the source as an encoded {@code StoredAccount.Funds} without an amount. */
  byte[] getEncodedFields(int sourceId) {
    return rows.get(sourceId).encodedFields();
  }

  private int addRow(FundsSource source) {
    StoredAccount.Funds fields =
        StoredAccount.Funds.newBuilder()
            .setCurrency(source.currency())
            .setAcquirer(source.acquirer())
            .setBatchId(source.batchId())
            .build();
    rows.add(new Row(source, fields.toByteArray()));
    return rows.size() - 1;
  }
}
