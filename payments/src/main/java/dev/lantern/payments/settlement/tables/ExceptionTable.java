package dev.lantern.payments.settlement.tables;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.ListPendingRefunds;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard's durable record of differences between the ledger and the acquirers. */
public final class ExceptionTable {
  private static final int MAX_SCAN_COUNT = 1_000;

  private final ShardState shard;
  private final Map<String, Long> openCounts;
  private final LostRefunds lostRefunds;
  private @Nullable UnrecordedTransactions unrecordedTransactions;

  public ExceptionTable(ShardState shard, SettlementImage image) {
    this.shard = shard;
    this.openCounts = new TreeMap<>(image.getOpenExceptionCountsMap());
    this.lostRefunds = new LostRefunds(image.getOpenLostRefundsList());
  }

  /** Returns the number of open exceptions for each acquirer. */
  public Map<String, Long> getOpenCounts() {
    return openCounts;
  }

  public LostRefunds getLostRefunds() {
    return lostRefunds;
  }

  /** Creates {@code exception} or, if it exists and has no remedy yet, adopts its remedy. */
  public void recordException(SettlementException exception) {
    SettlementException existing = findException(exception.getKey());
    if (existing == null) {
      raiseException(exception.toBuilder());
    } else if (existing.getRemedy() == Remedy.NO_REMEDY) {
      putException(existing.toBuilder().setRemedy(exception.getRemedy()));
    }
  }

  /** Stores {@code exception} with the journal's time, in place of any with its key. */
  public void raiseException(SettlementException.Builder exception) {
    putException(exception.setRaisedAtMs(shard.getJournalTimeMs()));
  }

  /** Closes the exception if it exists and is open. NO_REMEDY leaves its remedy as it is. */
  public void closeException(ExceptionKey key, Remedy remedy) {
    SettlementException existing = findException(key);
    if (existing != null && !existing.getIsClosed()) {
      putException(
          existing.toBuilder()
              .setIsClosed(true)
              .setRemedy(remedy == Remedy.NO_REMEDY ? existing.getRemedy() : remedy));
    }
  }

  public ExceptionPage readPendingRefunds(ListPendingRefunds request) {
    ExceptionPage.Builder page = ExceptionPage.newBuilder();
    ByteString cursor = request.getCursor();
    shard
        .getStorage()
        .scanEntries(
            cursor.isEmpty()
                ? SettlementKeys.getFirstPendingRefundKey(request.getAcquirer())
                : cursor.toByteArray(),
            SettlementKeys.getEndPendingRefundKey(request.getAcquirer()),
            false,
            (key, value) -> {
              if (page.getExceptionsCount() == MAX_SCAN_COUNT) {
                page.setNextCursor(ByteString.copyFrom(key));
                return false;
              }
              page.addExceptions(parseException(value));
              return true;
            });
    return page.build();
  }

  public ExceptionPage readPage(ListExceptions request) {
    return scanPage(request, this::addRefundReference);
  }

  /** Returns the open and closed exceptions from {@code cursor} on. It reads no record. */
  public ExceptionPage readStoredPage(ByteString cursor) {
    return scanPage(
        ListExceptions.newBuilder().setCursor(cursor).setWithClosed(true).build(),
        UnaryOperator.identity());
  }

  private ExceptionPage scanPage(
      ListExceptions request, UnaryOperator<SettlementException> mapper) {
    ExceptionPage.Builder page = ExceptionPage.newBuilder();
    ByteString cursor = request.getCursor();
    int[] scanCount = {0};
    shard
        .getStorage()
        .scanEntries(
            cursor.isEmpty() ? SettlementKeys.getFirstExceptionKey() : cursor.toByteArray(),
            SettlementKeys.getEndExceptionKey(),
            false,
            (key, value) -> {
              if (++scanCount[0] > MAX_SCAN_COUNT) {
                page.setNextCursor(ByteString.copyFrom(key));
                return false;
              }
              SettlementException exception = parseException(value);
              if (request.getWithClosed() || !exception.getIsClosed()) {
                page.addExceptions(mapper.apply(exception));
              }
              return true;
            });
    return page.build();
  }

  /** Returns a page with the exception that has {@code key}, or an empty one. */
  public ExceptionPage readException(ExceptionKey key) {
    SettlementException exception = findException(key);
    return exception == null
        ? ExceptionPage.getDefaultInstance()
        : ExceptionPage.newBuilder().addExceptions(addRefundReference(exception)).build();
  }

  public @Nullable SettlementException findException(ExceptionKey key) {
    byte[] value = shard.getStorage().findEntry(SettlementKeys.createExceptionKey(key));
    return value == null ? null : parseException(value);
  }

  /** Stores {@code builder}, and updates the funds, the open counts and the pending refunds. */
  public void putException(SettlementException.Builder builder) {
    ExceptionKey key = builder.getKey();
    SettlementException previous = findException(key);
    // An exception that is raised again takes over the funds of the one that it replaces.
    if (previous != null && previous.getWithholdsFunds()) {
      builder.setWithholdsFunds(true);
    }
    new UnsettledFunds(shard).updateFunds(builder);
    SettlementException exception = builder.build();
    boolean wasOpen = previous != null && !previous.getIsClosed();
    long change = (exception.getIsClosed() ? 0L : 1L) - (wasOpen ? 1 : 0);
    openCounts.merge(key.getAcquirer(), change, Long::sum);
    countLostRefund(exception, change);
    if (key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION) {
      indexUnrecordedException(exception, previous);
    }
    byte[] value = exception.toByteArray();
    shard.getStorage().putEntry(SettlementKeys.createExceptionKey(key), value);
    if (isRefundPending(exception)) {
      shard.getStorage().putEntry(SettlementKeys.createPendingRefundKey(key), value);
    } else if (previous != null && isRefundPending(previous)) {
      shard.getStorage().deleteEntry(SettlementKeys.createPendingRefundKey(key));
    }
  }

  private void indexUnrecordedException(
      SettlementException exception, @Nullable SettlementException previous) {
    if (previous != null && previous.getRemedy() == Remedy.ADOPTION_PENDING) {
      shard.getStorage().deleteEntry(createPendingAdoptionKey(previous));
    }
    if (!exception.getIsClosed() && exception.getRemedy() == Remedy.ADOPTION_PENDING) {
      shard
          .getStorage()
          .putEntry(createPendingAdoptionKey(exception), exception.getKey().toByteArray());
    }
    if (unrecordedTransactions != null && previous != null) {
      unrecordedTransactions.removeException(previous);
    }
    if (unrecordedTransactions != null && !exception.getIsClosed()) {
      unrecordedTransactions.addException(exception);
    }
  }

  private static byte[] createPendingAdoptionKey(SettlementException exception) {
    return SettlementKeys.createPendingAdoptionKey(
        exception.getTransaction().getReference(), exception.getKey().getSubject());
  }

  /** Returns the index. The first call reads every exception, unless none is open. */
  public UnrecordedTransactions loadUnrecordedTransactions() {
    if (unrecordedTransactions == null) {
      UnrecordedTransactions index = new UnrecordedTransactions(shard);
      if (openCounts.values().stream().anyMatch(count -> count > 0)) {
        visitOpenExceptions(exception -> {
          if (exception.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION) {
            index.addException(exception);
          }
        });
      }
      unrecordedTransactions = index;
    }
    return unrecordedTransactions;
  }

  public @Nullable SettlementException findPendingAdoption(long reference) {
    List<SettlementException> adoptions =
        scanIndex(
            SettlementKeys.createPendingAdoptionKey(reference, 0),
            SettlementKeys.createPendingAdoptionKey(reference + 1, 0),
            1);
    return adoptions.isEmpty() ? null : adoptions.getFirst();
  }

  /** Returns up to {@code limit} pending adoptions, in ascending order of reference. */
  public List<SettlementException> findPendingAdoptions(long firstReference, int limit) {
    return scanIndex(
        SettlementKeys.createPendingAdoptionKey(firstReference, 0),
        SettlementKeys.createPendingAdoptionKey(-1, -1),
        limit);
  }

  private List<SettlementException> scanIndex(byte[] firstKey, byte[] endKey, int limit) {
    List<ExceptionKey> keys = new ArrayList<>();
    shard
        .getStorage()
        .scanEntries(
            firstKey,
            endKey,
            false,
            (_, value) -> {
              keys.add(Records.parseValue(ExceptionKey.getDefaultInstance(), value));
              return keys.size() < limit;
            });
    return keys.stream().map(key -> Objects.requireNonNull(findException(key))).toList();
  }

  /** A merchant knows a refund by the reference of its first attempt. */
  private SettlementException addRefundReference(SettlementException exception) {
    AcquirerTransaction line = exception.getTransaction();
    Operation attempt =
        Transactions.isRefund(line) ? shard.findOperation(line.getReference()) : null;
    return attempt != null && Attempts.hasParent(attempt)
        ? exception.toBuilder().setRefundReference(attempt.getParentReference()).build()
        : exception;
  }

  /**
   * Derives the counts from the stored exceptions. Release 0.1.0 kept none, so they are wrong, and
   * differ between replicas, until the first gap makes use of them.
   */
  public void recountLostRefunds() {
    lostRefunds.clearCounts();
    visitOpenExceptions(exception -> countLostRefund(exception, 1));
  }

  /** Withholds the funds of the open exceptions that were raised before format 4. */
  public void withholdEarlierFunds() {
    visitOpenExceptions(exception -> {
      SettlementException.Builder updated = exception.toBuilder();
      new UnsettledFunds(shard).updateFunds(updated);
      if (updated.getWithholdsFunds()) {
        putException(updated);
      }
    });
  }

  /** Returns the references of the open exceptions' transactions. It reads no record. */
  public List<Long> listOpenReferences() {
    List<Long> references = new ArrayList<>();
    if (openCounts.values().stream().anyMatch(count -> count > 0)) {
      shard
          .getStorage()
          .scanEntries(
              SettlementKeys.getFirstExceptionKey(),
              SettlementKeys.getEndExceptionKey(),
              false,
              (_, value) -> {
                SettlementException exception = parseException(value);
                if (!exception.getIsClosed()) {
                  references.add(exception.getTransaction().getReference());
                }
                return true;
              });
    }
    return references;
  }

  private void visitOpenExceptions(Consumer<SettlementException> visitor) {
    ListExceptions.Builder request = ListExceptions.newBuilder();
    do {
      ExceptionPage page = readPage(request.build());
      page.getExceptionsList().forEach(visitor);
      request.setCursor(page.getNextCursor());
    } while (!request.getCursor().isEmpty());
  }

  private void countLostRefund(SettlementException exception, long change) {
    ExceptionKey key = exception.getKey();
    if (key.getKind() == ExceptionKind.STRAY_REFUND
        || (key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION
            && Transactions.isRefund(exception.getTransaction()))) {
      lostRefunds.addCount(key.getAcquirer(), exception.getTransaction().getAmount(), change);
    }
  }

  private static boolean isRefundPending(SettlementException exception) {
    return exception.getRemedy() == Remedy.REFUND_PENDING && !exception.getIsClosed();
  }

  private static SettlementException parseException(byte[] value) {
    return MessageTypes.parseMessage(
        SettlementException.getDefaultInstance(), ByteString.copyFrom(value));
  }
}
