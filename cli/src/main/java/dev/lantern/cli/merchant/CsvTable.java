package dev.lantern.cli.merchant;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads CSV as spreadsheets save it: any common separator, title rows above the header, empty rows,
 * extra columns, and headings in any order and letter case.
 */
final class CsvTable {
  private static final int MAX_HEADER_ROW = 50;

  /** A title can consist of one heading. */
  private static final int MIN_HEADING_COUNT = 2;

  private static final int MAX_REPORTED_ERROR_COUNT = 20;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*\"");
  private static final Pattern WHITESPACE = Pattern.compile("[\\h\\v]+");
  private static final Pattern EXPONENT_NOTATION = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");

  /** The mark keeps the parser from removing the quotation marks of the cell that it precedes. */
  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("^\\uFEFF(\"?)(.*)\\1$");

  /**
   * One column of a kind of file.
   *
   * @param headings its name and then its synonyms, which are compared by their letters alone
   * @param similarHeadings the unknown headings that the file must not have
   */
  record Column(boolean isRequired, List<String> headings, SimilarHeadings similarHeadings) {
    Column(boolean isRequired, String... headings) {
      this(isRequired, List.of(headings), SimilarHeadings.NONE);
    }

    /** Returns an optional column. */
    static Column ofOptional(SimilarHeadings similarHeadings, String... headings) {
      return new Column(false, List.of(headings), similarHeadings);
    }

    String getName() {
      return headings.getFirst();
    }

    private boolean hasHeading(String cell) {
      String letters = SimilarHeadings.keepLetters(cell);
      return headings.stream()
          .anyMatch(heading -> SimilarHeadings.keepLetters(heading).equals(letters));
    }
  }

  /** One row below the header. */
  final class Row {
    private final CSVRecord record;

    private Row(CSVRecord record) {
      this.record = record;
    }

    /** Counts from 1, as a spreadsheet does. */
    long getNumber() {
      return record.getRecordNumber();
    }

    boolean hasColumn(Column column) {
      return indexesByColumn.containsKey(column);
    }

    /** Returns an empty string if the file lacks {@code column}. */
    String getCell(Column column) {
      return CsvTable.this.getCell(record, column);
    }

    /** Like {@link #getCell}, but throws for a number that has lost its last digits. */
    String getIdentifier(Column column) {
      String text = getCell(column);
      if (EXPONENT_NOTATION.matcher(text).matches()) {
        throw new IllegalArgumentException(
            column.getName()
                + " '"
                + text
                + "' was rounded by the spreadsheet; format the column as text");
      }
      return text;
    }
  }

  private final CSVRecord header;
  private final char separator;
  private final boolean hasSpacedSeparators;
  private final Map<Column, Integer> indexesByColumn = new HashMap<>();
  private final SortedSet<Integer> ignoredIndexes = new TreeSet<>();

  private CsvTable(CSVRecord header, char separator, String text, List<Column> columns) {
    this.hasSpacedSeparators = QUOTED_TEXT.matcher(text).replaceAll("x").contains(separator + " ");
    this.header = header;
    this.separator = separator;
    for (int index = 0; index < header.size(); index++) {
      String heading = header.get(index);
      Column column =
          columns.stream().filter(it -> it.hasHeading(heading)).findFirst().orElse(null);
      Integer earlierIndex = column == null ? null : indexesByColumn.put(column, index);
      if (earlierIndex != null) {
        throw new OperationException(
            "row %d: the headings '%s' and '%s' mean the same column; rename or remove one"
                .formatted(header.getRecordNumber(), header.get(earlierIndex), header.get(index)));
      }
      if (column == null && !normalizeSpace(heading).isEmpty()) {
        ignoredIndexes.add(index);
      }
    }
    ignoredIndexes.forEach(index -> rejectSimilarHeading(header.get(index), columns));
  }

  private void rejectSimilarHeading(String heading, List<Column> columns) {
    for (Column column : columns) {
      if (column
          .similarHeadings()
          .matchesHeading(heading, column.headings(), indexesByColumn.containsKey(column))) {
        throw new OperationException(
            ("nothing was imported; row %d: the unknown heading '%s' resembles '%s'; use that"
                    + " heading, or remove the column")
                .formatted(header.getRecordNumber(), normalizeSpace(heading), column.getName()));
      }
    }
  }

  /** A column without a heading counts as ignored only if it has a value. */
  private void recordUnnamedColumns(CSVRecord record) {
    for (int index = 0; index < Math.min(header.size(), record.size()); index++) {
      if (header.get(index).isBlank() && !record.get(index).isBlank()) {
        ignoredIndexes.add(index);
      }
    }
  }

  private void printIgnoredColumns() {
    if (!ignoredIndexes.isEmpty()) {
      System.err.println(
          ignoredIndexes.stream()
              .map(index ->
                  header.get(index).isBlank()
                      ? "column " + (index + 1) + " without a heading"
                      : "'" + normalizeSpace(header.get(index)) + "'")
              .collect(Collectors.joining(", ", "Ignored columns: ", "")));
    }
  }

  /**
   * Returns every row of {@code text}, or throws a message that names the bad rows: those for which
   * {@code rowParser} throws IllegalArgumentException. Prints the ignored columns to stderr.
   */
  static <T> List<T> parseRows(
      String text, List<Column> columns, int maxRowCount, Function<Row, T> rowParser) {
    List<Column> requiredColumns = columns.stream().filter(Column::isRequired).toList();
    for (char separator : SEPARATORS) {
      CSVFormat format =
          CSVFormat.RFC4180
              .builder()
              .setDelimiter(separator)
              .setIgnoreSurroundingSpaces(true)
              .setTrailingData(true)
              .get();
      try (CSVParser parser = format.parse(new StringReader(text))) {
        Optional<CSVRecord> header = findHeader(parser, columns);
        if (header.isPresent()) {
          return new CsvTable(header.get(), separator, text, columns)
              .readRows(parser, maxRowCount, rowParser);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new OperationException(
        "none of the first "
            + MAX_HEADER_ROW
            + " rows has the headings "
            + requiredColumns.stream()
                .map(column -> "'" + column.getName() + "'")
                .collect(Collectors.joining(" and "))
            + (requiredColumns.size() < MIN_HEADING_COUNT
                ? " and '" + columns.get(1).getName() + "', or another known one"
                : ""));
  }

  private static Optional<CSVRecord> findHeader(CSVParser parser, List<Column> columns) {
    try {
      return parser.stream()
          .limit(MAX_HEADER_ROW)
          .filter(record -> isHeader(record, columns))
          .findFirst();
    } catch (UncheckedIOException wrongSeparator) {
      return Optional.empty();
    }
  }

  private static boolean isHeader(CSVRecord record, List<Column> columns) {
    List<Column> found =
        columns.stream().filter(column -> record.stream().anyMatch(column::hasHeading)).toList();
    return found.size() >= MIN_HEADING_COUNT
        && columns.stream().filter(Column::isRequired).allMatch(found::contains);
  }

  private <T> List<T> readRows(CSVParser parser, int maxRowCount, Function<Row, T> rowParser) {
    List<T> rows = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    try {
      for (CSVRecord record : parser) {
        try {
          if (!isEmptyFrom(record, 0) && !repeatsHeader(record)) {
            checkRecord(record);
            recordUnnamedColumns(record);
            rows.add(rowParser.apply(new Row(record)));
          }
        } catch (IllegalArgumentException e) {
          errors.add("row " + record.getRecordNumber() + ": " + e.getMessage());
        }
      }
    } catch (UncheckedIOException e) {
      errors.add("row " + (parser.getRecordNumber() + 1) + ": a quotation mark is never closed");
    }
    printIgnoredColumns();
    if (!errors.isEmpty()) {
      throw new OperationException(
          "nothing was imported; rows with an error: "
              + errors.size()
              + "\n  "
              + String.join(
                  "\n  ", errors.subList(0, Math.min(errors.size(), MAX_REPORTED_ERROR_COUNT))));
    }
    if (rows.isEmpty() || rows.size() > maxRowCount) {
      throw new OperationException(
          "expected 1 to %d merchants below the header, found %d"
              .formatted(maxRowCount, rows.size()));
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

  private void checkRecord(CSVRecord record) {
    rejectUnclosedQuote(record);
    if (!isEmptyFrom(record, header.size())) {
      throw new IllegalArgumentException(
          "it has more cells than the header; quote a value that contains the separator");
    }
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
