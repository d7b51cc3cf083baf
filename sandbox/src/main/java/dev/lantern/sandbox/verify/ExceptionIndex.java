package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.ExceptionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The settlement exceptions, by the transaction that each names. Immutable once it is filled. */
final class ExceptionIndex {
  private record Key(String acquirer, String identifier) {}

  private final Map<Key, List<ExceptionRecord>> exceptionsByKey = new HashMap<>();

  /** An exception about a void by reference has no transaction id. */
  void addException(ExceptionRecord exception) {
    ExceptionRecord.Transaction transaction = exception.getTransaction();
    String identifier =
        List.of("", "0").contains(transaction.getTransactionId())
            ? transaction.getReference()
            : transaction.getTransactionId();
    if (!identifier.isEmpty()) {
      exceptionsByKey
          .computeIfAbsent(new Key(exception.getAcquirer(), identifier), _ -> new ArrayList<>())
          .add(exception);
    }
  }

  /** Returns whether an operator sees the transaction of {@code record} as unresolved. */
  boolean hasOpenException(AcquirerRecord record) {
    return findExceptions(record).anyMatch(exception -> !exception.getClosed());
  }

  /** Returns whether an exception, open or closed, reports the transaction as a stray charge. */
  boolean isStrayCharge(String acquirer, String transactionId) {
    return findExceptions(acquirer, transactionId)
        .anyMatch(exception -> exception.getKind().equals("stray_charge"));
  }

  private Stream<ExceptionRecord> findExceptions(AcquirerRecord record) {
    return Stream.of(record.getTransactionId(), record.getReference())
        .flatMap(identifier -> findExceptions(record.getAcquirer(), identifier));
  }

  private Stream<ExceptionRecord> findExceptions(String acquirer, String identifier) {
    return exceptionsByKey.getOrDefault(new Key(acquirer, identifier), List.of()).stream();
  }
}
