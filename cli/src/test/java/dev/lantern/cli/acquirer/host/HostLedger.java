package dev.lantern.cli.acquirer.host;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The books of a host that settles every sale, capture and refund that is not reversed. It does not
 * deduplicate. A request and a response are their fields by number.
 */
public final class HostLedger {
  public static final int MAX_REQUEST_AGE_SECONDS = 6;

  private static final int PAGE_SIZE = 25;
  private static final int FEE = 7;
  private static final DateTimeFormatter TRANSMISSION_TIME =
      DateTimeFormatter.ofPattern("MMddHHmmss");

  /**
   * One approval.
   *
   * @param kind S, A, C or R for a sale, an authorization, a captured one or a refund
   * @param batchId empty until it has settled
   * @param request the fields that were received
   */
  public record Transaction(
      String id,
      char kind,
      String reference,
      long amount,
      boolean isReversed,
      String batchId,
      Map<Integer, String> request) {
    boolean isOpen() {
      return !isReversed && batchId.isEmpty();
    }

    Transaction withState(char newKind, long newAmount, boolean isNowReversed, String newBatchId) {
      return new Transaction(id, newKind, reference, newAmount, isNowReversed, newBatchId, request);
    }
  }

  private final Set<String> merchantIds;
  private final List<Transaction> transactions = new ArrayList<>();
  private final Map<String, String> idsByCaptureReference = new HashMap<>();
  private final Set<String> declinedReferences = new HashSet<>();
  private final Set<String> closedBatchIds = new HashSet<>();

  HostLedger(Set<String> merchantIds) {
    this.merchantIds = merchantIds;
  }

  public synchronized List<Transaction> getTransactions() {
    return List.copyOf(transactions);
  }

  synchronized Map<Integer, String> processRequest(int type, Map<Integer, String> request) {
    IntFunction<String> field = number -> request.getOrDefault(number, "");
    boolean isPayment = request.containsKey(14);
    if (!isPayment && request.containsKey(42) && !merchantIds.contains(field.apply(42).strip())) {
      return Map.of(39, "25");
    }
    return switch ("%04x %s".formatted(type & ~1, field.apply(3))) {
      case "0200 000000" -> authorizePayment('S', request);
      case "0100 000000" -> authorizePayment('A', request);
      case "0200 200000" ->
          selectTransactions(
                      it -> it.id().equals(field.apply(62)) && !it.isReversed() && it.kind() != 'A')
                  .isEmpty()
              ? declineRequest(request, "25")
              : authorizePayment('R', request);
      case "0220 000000" -> captureAuthorization(request);
      case "0400 000000" -> reverseTransactions(field.apply(37), field.apply(62));
      case "0100 380000" -> answerInquiry(field.apply(37));
      case "0600 920000" -> readPage(field.apply(61), Transaction::isOpen);
      case "0600 940000" ->
          closedBatchIds.contains(field.apply(60))
              ? readPage(field.apply(61), it -> it.batchId().equals(field.apply(60)))
              : Map.of(39, "25");
      case "0500 930000" ->
          closedBatchIds.contains(field.apply(60))
              ? describeBatch("00", field.apply(60))
              : Map.of(39, "25");
      case "0500 960000" -> closeBatch(field);
      default -> Map.of(39, "40");
    };
  }

  private Map<Integer, String> authorizePayment(char kind, Map<Integer, String> request) {
    List<Integer> mandatoryFields =
        kind == 'R' ? List.of(4, 7, 41, 49) : List.of(2, 4, 7, 12, 13, 14, 18, 22, 25, 41, 49);
    if (!request.keySet().containsAll(mandatoryFields)) {
      return Map.of(39, "30");
    }
    if (!merchantIds.contains(request.getOrDefault(42, "").strip())) {
      return declineRequest(request, "03");
    }
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
    if (IntStream.rangeClosed(-1, MAX_REQUEST_AGE_SECONDS - 1)
        .noneMatch(age -> now.minusSeconds(age).format(TRANSMISSION_TIME).equals(request.get(7)))) {
      return declineRequest(request, "19");
    }
    if (request.getOrDefault(2, "").endsWith("9995")) {
      return declineRequest(request, "51");
    }
    Transaction transaction =
        new Transaction(
            "tx-%x/Q".formatted(0x5a00 + transactions.size()),
            kind,
            request.getOrDefault(37, ""),
            Long.parseLong(request.getOrDefault(4, "")),
            false,
            "",
            request);
    transactions.add(transaction);
    return describeApproval(transaction);
  }

  private Map<Integer, String> declineRequest(Map<Integer, String> request, String code) {
    declinedReferences.add(request.getOrDefault(37, ""));
    return Map.of(39, code);
  }

  private Map<Integer, String> captureAuthorization(Map<Integer, String> request) {
    if (idsByCaptureReference.containsKey(request.get(37))) {
      return Map.of(39, "94");
    }
    for (Transaction hold : selectTransactions(it -> it.id().equals(request.get(62)))) {
      if (hold.kind() == 'A' && hold.isOpen()) {
        idsByCaptureReference.put(request.getOrDefault(37, ""), hold.id());
        Transaction capture =
            hold.withState('C', Long.parseLong(request.getOrDefault(4, "")), false, "");
        transactions.set(transactions.indexOf(hold), capture);
        return describeApproval(capture);
      }
    }
    return declineRequest(request, "25");
  }

  private Map<Integer, String> reverseTransactions(String reference, String id) {
    List<Transaction> originals =
        selectTransactions(
            it -> it.reference().equals(reference) && (id.isEmpty() || it.id().equals(id)));
    if (originals.stream().anyMatch(it -> !it.batchId().isEmpty())) {
      return Map.of(39, "21");
    }
    transactions.replaceAll(
        it -> originals.contains(it) ? it.withState(it.kind(), it.amount(), true, "") : it);
    return Map.of(39, originals.isEmpty() ? "25" : "00");
  }

  private Map<Integer, String> answerInquiry(String reference) {
    List<Transaction> approvals =
        selectTransactions(it ->
            it.reference().equals(reference)
                || it.id().equals(idsByCaptureReference.get(reference)));
    List<Transaction> live = approvals.stream().filter(it -> !it.isReversed()).toList();
    if (live.isEmpty()) {
      return Map.of(
          39, !approvals.isEmpty() ? "79" : declinedReferences.contains(reference) ? "05" : "25");
    }
    Map<Integer, String> response = describeApproval(live.getFirst());
    response.put(120, formatRows(live));
    return response;
  }

  private Map<Integer, String> readPage(String cursor, Predicate<Transaction> filter) {
    int start = Math.min(Integer.parseInt(cursor), transactions.size());
    int end = Math.min(start + PAGE_SIZE, transactions.size());
    String rows = formatRows(transactions.subList(start, end).stream().filter(filter).toList());
    return Map.of(39, "00", 61, (end < transactions.size() ? "Y" : "N") + end, 120, rows);
  }

  private Map<Integer, String> closeBatch(IntFunction<String> field) {
    String batchId = field.apply(60);
    if (closedBatchIds.contains(batchId)) {
      return describeBatch("94", batchId);
    }
    List<Transaction> due = selectTransactions(it -> it.isOpen() && it.kind() != 'A');
    String claimedSums = field.apply(76) + field.apply(88) + field.apply(74) + field.apply(86);
    if (field.apply(61).equals("0") && !formatSums(due).equals(claimedSums)) {
      return Map.of(39, "95", 120, formatTotals(due));
    }
    closedBatchIds.add(batchId);
    transactions.replaceAll(
        it -> due.contains(it) ? it.withState(it.kind(), it.amount(), false, batchId) : it);
    return describeBatch("00", batchId);
  }

  private Map<Integer, String> describeBatch(String code, String batchId) {
    return Map.of(
        39, code, 120, formatTotals(selectTransactions(it -> it.batchId().equals(batchId))));
  }

  private List<Transaction> selectTransactions(Predicate<Transaction> filter) {
    return transactions.stream().filter(filter).toList();
  }

  private static Map<Integer, String> describeApproval(Transaction transaction) {
    return new HashMap<>(
        Map.of(
            4,
            Long.toString(transaction.amount()),
            38,
            "OK1234",
            39,
            "00",
            62,
            transaction.id(),
            63,
            "N" + transaction.reference()));
  }

  private static String formatRows(List<Transaction> rows) {
    StringBuilder text = new StringBuilder();
    for (Transaction row : rows) {
      int settled = row.batchId().isEmpty() ? 0 : 1;
      text.append(
          "%c%s%-20s%012d%s%d%08d"
              .formatted(
                  row.kind(),
                  row.reference(),
                  row.id(),
                  row.amount(),
                  row.request().get(49),
                  settled,
                  settled * FEE));
    }
    return text.toString();
  }

  private static String formatTotals(List<Transaction> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(row -> row.request().getOrDefault(49, "")))
        .entrySet()
        .stream()
        .map(entry -> entry.getKey() + formatSums(entry.getValue()))
        .collect(Collectors.joining());
  }

  /** Returns the count and the amount of the charges, and then of the refunds. */
  private static String formatSums(List<Transaction> rows) {
    StringBuilder text = new StringBuilder();
    for (boolean isRefund : List.of(false, true)) {
      var sums =
          rows.stream()
              .filter(row -> (row.kind() == 'R') == isRefund)
              .mapToLong(Transaction::amount)
              .summaryStatistics();
      text.append("%010d%016d".formatted(sums.getCount(), sums.getSum()));
    }
    return text.toString();
  }
}
