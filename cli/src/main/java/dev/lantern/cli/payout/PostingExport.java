package dev.lantern.cli.payout;

import com.google.protobuf.ByteString;
import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Posting;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;

/** Selects the adjustments, payouts, returns and disputes from the pages of a ledger export. */
final class PostingExport {
  private PostingExport() {}

  /** {@code amount} is the change of the merchant's balance, in minor units. */
  private record Line(
      String id,
      String merchantId,
      String type,
      String currency,
      long amount,
      String source,
      String reason,
      boolean paidByOtherMeans,
      long createdAtMs) {}

  /** Writes the postings of the period in {@code query} as JSON Lines. */
  static void writePostings(AdminClient client, String query, OutputStream output)
      throws IOException {
    try (InputStream pages =
        new BufferedInputStream(
            client.openStream("GET", LedgerAdminApi.EXPORT_PATH + query, null))) {
      for (ExportPage page = ExportPage.parseDelimitedFrom(pages);
          page != null;
          page = ExportPage.parseDelimitedFrom(pages)) {
        for (ByteString record : page.getOperationsList()) {
          Operation operation = Operation.parseFrom(record);
          if (operation.hasPosting()) {
            output.write(Json.MAPPER.writeValueAsBytes(createLine(operation)));
            output.write('\n');
          }
        }
      }
    }
    output.flush();
  }

  private static Line createLine(Operation operation) {
    Posting posting = operation.getPosting();
    return new Line(
        ObjectType.BALANCE_TRANSACTION.formatId(operation.getReference()),
        MerchantIds.formatId(operation.getMerchant()),
        posting.getType().name().toLowerCase(Locale.ROOT),
        operation.getCurrency(),
        posting.getAmount(),
        posting.getSourceId(),
        posting.getReason(),
        posting.hasPayout() && !posting.getPayout().hasDestination(),
        operation.getCreatedAtMs());
  }
}
