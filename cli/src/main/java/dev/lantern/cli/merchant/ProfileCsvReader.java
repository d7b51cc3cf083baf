package dev.lantern.cli.merchant;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.lantern.cli.merchant.CsvTable.Column;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantProfile;
import dev.lantern.gateway.admin.merchants.MerchantProfile.Account;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads merchants' profiles from CSV, which has one row for each merchant and acquirer. */
final class ProfileCsvReader {
  private static final int MAX_ROW_COUNT = 3_000_000;
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile("\\d+[.,]0+|\\d{1,3}([., ]\\d{3})+([.,]0+)?");

  private static final Column MERCHANT =
      new Column(
          true, "merchant", "reference", "ref", "merchantreference", "externalid", "account");
  private static final Column ACQUIRER =
      Column.ofOptional(SimilarHeadings.ofKeywords("acquirer"), "acquirer", "acquirername");
  private static final Column MERCHANT_ID =
      Column.ofOptional(
          SimilarHeadings.ofMoneyColumn("\\bmid\\b|merchant ?(id|no|number)\\b|acceptor"),
          "merchant_id",
          "mid",
          "acquirermerchantid",
          "cardacceptorid");
  private static final Column TERMINAL_ID =
      Column.ofOptional(
          SimilarHeadings.ofKeywords("\\btid\\b|terminal"), "terminal_id", "tid", "terminal");
  private static final Column CATEGORY =
      Column.ofOptional(
          SimilarHeadings.ofKeywords("\\bmcc\\b|categor"),
          "category",
          "mcc",
          "merchantcategory",
          "merchantcategorycode");
  private static final Column DESCRIPTOR =
      Column.ofOptional(
          SimilarHeadings.ofKeywords("descriptor|statement"), "descriptor", "statementdescriptor");
  private static final Column CITY =
      Column.ofOptional(SimilarHeadings.ofKeywords("\\b(city|town)\\b"), "city", "town");
  private static final Column COUNTRY =
      Column.ofOptional(SimilarHeadings.ofKeywords("country"), "country", "countrycode");
  private static final Column POSTAL_CODE =
      Column.ofOptional(
          SimilarHeadings.ofKeywords("postal|post ?code|\\bzip"),
          "postal_code",
          "postcode",
          "zip",
          "zipcode");
  private static final Column ENTRY_MODE =
      Column.ofOptional(SimilarHeadings.ofKeywords("\\bentry\\b"), "entry_mode");

  /** {@code merchant} is what the reader's resolver made of the cell. */
  record Row(@JsonIgnore long rowNumber, String merchant, MerchantProfile profile) {}

  private record Cell(String merchant, String acquirer, Column column) {}

  private record Value(long rowNumber, String text) {}

  private final List<String> acquirers;
  private final UnaryOperator<String> merchantResolver;
  private final Map<Cell, Value> earlierValues = new HashMap<>();

  private ProfileCsvReader(List<String> acquirers, UnaryOperator<String> merchantResolver) {
    this.acquirers = acquirers;
    this.merchantResolver = merchantResolver;
  }

  /**
   * Returns every row of {@code text}, or throws a message that names the bad rows.
   *
   * @param merchantResolver returns the id for an id or a reference, or throws
   */
  static List<Row> parseProfiles(
      String text, List<String> acquirers, UnaryOperator<String> merchantResolver) {
    return CsvTable.parseRows(
        text,
        List.of(
            MERCHANT,
            ACQUIRER,
            MERCHANT_ID,
            TERMINAL_ID,
            CATEGORY,
            DESCRIPTOR,
            CITY,
            COUNTRY,
            POSTAL_CODE,
            ENTRY_MODE),
        MAX_ROW_COUNT,
        new ProfileCsvReader(acquirers, merchantResolver)::parseRow);
  }

  private Row parseRow(CsvTable.Row row) {
    String merchant =
        merchantResolver.apply(
            MerchantAdminApi.requireText("merchant", row.getIdentifier(MERCHANT)));
    Cell owner = new Cell(merchant, "", MERCHANT);
    MerchantProfile profile =
        new MerchantProfile(
            readValue(row, owner, CATEGORY),
            readValue(row, owner, DESCRIPTOR),
            readValue(row, owner, CITY),
            readValue(row, owner, COUNTRY),
            readValue(row, owner, POSTAL_CODE),
            readValue(row, owner, ENTRY_MODE),
            parseAccounts(row, merchant));
    if (profile.equals(MerchantProfile.EMPTY)) {
      throw new IllegalArgumentException(
          "it has no value under a heading such as merchant_id or category");
    }
    return new Row(row.getNumber(), merchant, profile);
  }

  private List<Account> parseAccounts(CsvTable.Row row, String merchant) {
    String acquirer = row.getCell(ACQUIRER).toLowerCase(Locale.ROOT);
    Cell owner = new Cell(merchant, acquirer, ACQUIRER);
    String merchantId = readValue(row, owner, MERCHANT_ID);
    String terminalId = readValue(row, owner, TERMINAL_ID);
    rejectFormattedNumber(MERCHANT_ID, merchantId);
    rejectFormattedNumber(TERMINAL_ID, terminalId);
    if (acquirer.isEmpty() && merchantId == null && terminalId == null) {
      return List.of();
    }
    if (!acquirers.contains(acquirer)) {
      throw new IllegalArgumentException("acquirer '" + acquirer + "' is not one of " + acquirers);
    }
    return List.of(new Account(acquirer, merchantId, terminalId));
  }

  private static void rejectFormattedNumber(Column column, @Nullable String text) {
    if (text != null && FORMATTED_NUMBER.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "%s '%s' is formatted as a number; format the column as text"
              .formatted(column.getName(), text));
    }
  }

  /** Returns null for an empty cell. Two rows must not give one setting different values. */
  private @Nullable String readValue(CsvTable.Row row, Cell owner, Column column) {
    String text = row.getIdentifier(column);
    if (text.isEmpty()) {
      return null;
    }
    Value earlier =
        earlierValues.putIfAbsent(
            new Cell(owner.merchant(), owner.acquirer(), column), new Value(row.getNumber(), text));
    if (earlier != null && !earlier.text().equals(text)) {
      throw new IllegalArgumentException(
          "%s is '%s', but '%s' in row %d"
              .formatted(column.getName(), text, earlier.text(), earlier.rowNumber()));
    }
    return text;
  }
}
