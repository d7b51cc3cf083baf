package dev.lantern.cli.merchant;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.lantern.common.OperationException;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads merchants from CSV as spreadsheets save it: any common separator, title rows above the
 * header, empty rows, extra columns, and headings in any order and letter case.
 */
final class MerchantCsvReader {
  private static final int MAX_HEADER_ROW = 50;
  private static final int MAX_REPORTED_ERROR_COUNT = 20;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern NON_LETTERS = Pattern.compile("[^a-z]");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");
  private static final Pattern WHITESPACE = Pattern.compile("[\\h\\v]+");
  private static final Pattern EXPONENT_NOTATION = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  /** The mark keeps the parser from removing the quotation marks of the cell that it precedes. */
  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("^\\uFEFF(\"?)(.*)\\1$");

  /** One merchant. {@code rowNumber} counts from 1, as a spreadsheet does. */
  record Row(@JsonIgnore long rowNumber, String reference, String name, String email) {}

  private enum Column {
    REFERENCE("reference", "ref", "id", "merchantid", "merchantreference", "externalid"),
    NAME("name", "merchantname", "businessname", "companyname"),
    EMAIL("email", "emailaddress", "contactemail");

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<String> headings;

    Column(String... headings) {
      this.headings = Set.of(headings);
    }

    static Optional<Column> findByHeading(String heading) {
      String letters = NON_LETTERS.matcher(heading.toLowerCase(Locale.ROOT)).replaceAll("");
      return Stream.of(values()).filter(column -> column.headings.contains(letters)).findFirst();
    }
  }

  private final CSVRecord header;
  private final char separator;
  private final boolean hasSpacedSeparators;
  private final Map<Column, Integer> indexesByColumn = new EnumMap<>(Column.class);
  private final Map<String, Long> rowNumbersByReference = new HashMap<>();

  private MerchantCsvReader(CSVRecord header, char separator, String text) {
    this.hasSpacedSeparators = QUOTED_TEXT.matcher(text).replaceAll("x").contains(separator + " ");
    this.header = header;
    this.separator = separator;
    for (int index = 0; index < header.size(); index++) {
      Column column = Column.findByHeading(header.get(index)).orElse(null);
      Integer earlierIndex = column == null ? null : indexesByColumn.put(column, index);
      if (earlierIndex != null) {
        throw new OperationException(
            "row %d: the headings '%s' and '%s' mean the same column; rename or remove one"
                .formatted(header.getRecordNumber(), header.get(earlierIndex), header.get(index)));
      }
    }
  }

  /** Returns every merchant of {@code text}, or throws a message that names the bad rows. */
  static List<Row> parseMerchants(String text) {
    for (char separator : SEPARATORS) {
      CSVFormat format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(separator)
              .setIgnoreSurroundingSpaces(true)
              .setTrailingData(true)
              .get();
      try (CSVParser parser = format.parse(new StringReader(text))) {
        Optional<CSVRecord> header = findHeader(parser);
        if (header.isPresent()) {
          return new MerchantCsvReader(header.get(), separator, text).parseRows(parser);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new OperationException(
        "none of the first " + MAX_HEADER_ROW + " rows has the headings 'reference' and 'name'");
  }

  private static Optional<CSVRecord> findHeader(CSVParser parser) {
    try {
      return parser.stream().limit(MAX_HEADER_ROW).filter(MerchantCsvReader::isHeader).findFirst();
    } catch (UncheckedIOException wrongSeparator) {
      return Optional.empty();
    }
  }

  private static boolean isHeader(CSVRecord record) {
    List<Column> columns =
        record.stream().flatMap(heading -> Column.findByHeading(heading).stream()).toList();
    return columns.contains(Column.REFERENCE) && columns.contains(Column.NAME);
  }

  private List<Row> parseRows(CSVParser parser) {
    List<Row> rows = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    try {
      for (CSVRecord record : parser) {
        try {
          if (!isEmptyFrom(record, 0) && !repeatsHeader(record)) {
            rows.add(parseRow(record));
          }
        } catch (IllegalArgumentException e) {
          errors.add("row " + record.getRecordNumber() + ": " + e.getMessage());
        }
      }
    } catch (UncheckedIOException e) {
      errors.add("row " + (parser.getRecordNumber() + 1) + ": a quotation mark is never closed");
    }
    if (!errors.isEmpty()) {
      throw new OperationException(
          "nothing was imported; rows with an error: "
              + errors.size()
              + "\n  "
              + String.join(
                  "\n  ", errors.subList(0, Math.min(errors.size(), MAX_REPORTED_ERROR_COUNT))));
    }
    if (rows.isEmpty() || rows.size() > MerchantAdminApi.MAX_IMPORT_SIZE) {
      throw new OperationException(
          "expected 1 to %d merchants below the header, found %d"
              .formatted(MerchantAdminApi.MAX_IMPORT_SIZE, rows.size()));
    }
    return rows;
  }

  /** A concatenated export may differ in letter case, and start with a byte order mark. */
  private boolean repeatsHeader(CSVRecord record) {
    return indexesByColumn.keySet().stream()
        .allMatch(column ->
            BYTE_ORDER_MARK
                .matcher(getCell(record, column))
                .replaceFirst("$2")
                .equalsIgnoreCase(getCell(header, column)));
  }

  private Row parseRow(CSVRecord record) {
    rejectUnclosedQuote(record);
    if (!isEmptyFrom(record, header.size())) {
      throw new IllegalArgumentException(
          "it has more cells than the header; quote a value that contains the separator");
    }
    String reference = MerchantAdminApi.requireText("reference", getCell(record, Column.REFERENCE));
    if (EXPONENT_NOTATION.matcher(reference).matches()) {
      throw new IllegalArgumentException(
          "reference '"
              + reference
              + "' was rounded by the spreadsheet; format the column as text");
    }
    String name = MerchantAdminApi.requireText("name", getCell(record, Column.NAME));
    String email = getCell(record, Column.EMAIL);
    MerchantAdminApi.checkEmail(email);
    Long earlierRowNumber = rowNumbersByReference.putIfAbsent(reference, record.getRecordNumber());
    if (earlierRowNumber != null) {
      throw new IllegalArgumentException(
          "reference '" + reference + "' is already in row " + earlierRowNumber);
    }
    return new Row(record.getRecordNumber(), reference, name, email);
  }

  /**
   * A quotation mark that is not closed in its own row ends at the next one in the file, and the
   * rows between become one cell. Its later lines then have as many cells as precede it, or the
   * second mark of a pair. In an ignored column, a separator before a space is punctuation, as in
   * an address, unless the file's own separators have spaces or the row has an unpaired mark.
   */
  private void rejectUnclosedQuote(CSVRecord record) {
    boolean permitsPunctuation =
        !hasSpacedSeparators
            && record.stream().allMatch(text -> countCharacter(text, '"') % 2 == 0);
    for (int index = 0; index < record.size(); index++) {
      String cell = record.get(index);
      if (permitsPunctuation && !indexesByColumn.containsValue(index)) {
        cell = cell.replace(separator + " ", " ");
      }
      List<String> lines = cell.lines().toList();
      for (String line : lines.subList(Math.min(1, lines.size()), lines.size())) {
        if (countCharacter(line, separator) >= Math.max(1, index)
            || countCharacter(line, '"') % 2 == 1) {
          throw new IllegalArgumentException(
              "the quotation mark in column %d is not closed, so the cell includes the following lines; close it, or remove the cell's line breaks"
                  .formatted(index + 1));
        }
      }
    }
  }

  private static long countCharacter(String text, char character) {
    return text.chars().filter(other -> other == character).count();
  }

  private String getCell(CSVRecord record, Column column) {
    Integer index = indexesByColumn.get(column);
    return index == null || index >= record.size() ? "" : normalizeSpace(record.get(index));
  }

  private static boolean isEmptyFrom(CSVRecord record, int firstIndex) {
    return record.stream().skip(firstIndex).allMatch(cell -> normalizeSpace(cell).isEmpty());
  }

  /** Turns line breaks and no-break spaces, which a spreadsheet cell hides, into single spaces. */
  private static String normalizeSpace(String cell) {
    return WHITESPACE.matcher(cell).replaceAll(" ").strip();
  }
}
