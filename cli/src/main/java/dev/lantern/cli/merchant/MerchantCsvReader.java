package dev.lantern.cli.merchant;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lantern.cli.merchant.CsvTable.Column;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the merchants to create from CSV. */
final class MerchantCsvReader {
  static final Column REFERENCE =
      new Column(true, "reference", "ref", "id", "merchantid", "merchantreference", "externalid");
  private static final Column NAME =
      new Column(true, "name", "merchantname", "businessname", "companyname");
  private static final Column EMAIL =
      Column.ofOptional(
          SimilarHeadings.ofKeywords("\\be ?mail"), "email", "emailaddress", "contactemail");

  /** One merchant. {@code rowNumber} counts from 1, as a spreadsheet does. */
  record Row(
      @JsonIgnore long rowNumber,
      String reference,
      String name,
      String email,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Billing billing) {}

  private final Map<String, Long> rowNumbersByReference = new HashMap<>();

  private MerchantCsvReader() {}

  /** Returns every merchant of {@code text}, or throws a message that names the bad rows. */
  static List<Row> parseMerchants(String text) {
    return CsvTable.parseRows(
        text,
        BillingColumns.appendTo(REFERENCE, NAME, EMAIL),
        MerchantAdminApi.MAX_IMPORT_SIZE,
        new MerchantCsvReader()::parseRow);
  }

  private Row parseRow(CsvTable.Row row) {
    String reference = MerchantAdminApi.requireText("reference", row.getIdentifier(REFERENCE));
    String name = MerchantAdminApi.requireText("name", row.getCell(NAME));
    String email = row.getCell(EMAIL);
    MerchantAdminApi.checkEmail(email);
    Long earlierRowNumber = rowNumbersByReference.putIfAbsent(reference, row.getNumber());
    if (earlierRowNumber != null) {
      throw new IllegalArgumentException(
          "reference '" + reference + "' is already in row " + earlierRowNumber);
    }
    return new Row(
        row.getNumber(),
        reference,
        name,
        email,
        BillingColumns.parseBilling(row, reference, /* isBillingFile= */ false));
  }
}
