package dev.lantern.payments.shard;

import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PaymentState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads one page of a ledger export, small enough not to delay the shard's payments. */
final class ExportPageReader {
  private static final int MAX_RECORD_COUNT = 1_500;
  private static final int MAX_RECORD_BYTES = 384 * 1024;
  private static final int MAX_FOLLOW_UP_COUNT = 200;

  private final AppliedState state;
  private final long firstSequence;
  private final Map<Long, PaymentState> paymentStates = new TreeMap<>();
  private final ExportPage.Builder page = ExportPage.newBuilder();
  private int followUpCount;
  private int recordBytes;

  private ExportPageReader(AppliedState state, ExportOperations request) {
    this.state = state;
    CreationTimeSearch search = new CreationTimeSearch(state);
    this.firstSequence =
        request.getFromTimeMs() > 0
            ? search.findFirstSequence(request.getFromTimeMs())
            : Math.max(1, request.getFirstSequence());
    long endSequence =
        request.getEndSequence() == 0 ? state.getNextSequence() : request.getEndSequence();
    if (request.getToTimeMs() > 0) {
      endSequence = Math.max(firstSequence, search.findFirstSequence(request.getToTimeMs()));
    }
    page.setEndSequence(endSequence).setNextSequence(endSequence);
  }

  static ExportPage readPage(AppliedState state, ExportOperations request) {
    return new ExportPageReader(state, request).fillPage();
  }

  /** Each scan can lower the page's end, and the later ones stay below it. */
  private ExportPage fillPage() {
    state
        .getStorage()
        .scanEntries(
            TableKeys.PAYMENT_STATE.createKey(firstSequence),
            TableKeys.PAYMENT_STATE.createKey(page.getNextSequence()),
            false,
            this::visitPaymentState);
    List<Operation> intents = findIntents();
    state.getStorage().scanRecords(firstSequence, this::visitRecord);
    for (Operation intent : intents) {
      if (References.getSequence(intent.getReference()) < page.getNextSequence()) {
        page.addOperations(intent.toBuilder().clearDetails().build().toByteString());
      }
    }
    paymentStates.forEach(this::addFollowUps);
    return page.build();
  }

  /** A payment is deferred while its void is withheld. A deferred refund is a follow-up. */
  private List<Operation> findIntents() {
    Stream<Operation> open = state.getOpenOperations().stream().map(OpenOperation::getIntent);
    Stream<Operation> withheld =
        state.getDeferredOperations().getOperations().stream()
            .filter(operation -> Operations.isPayment(operation.getKind()));
    List<Operation> intents =
        Stream.concat(selectCandidates(open), selectCandidates(withheld))
            .sorted(Comparator.comparingLong(Operation::getReference))
            .toList();
    if (intents.size() > MAX_RECORD_COUNT) {
      page.setNextSequence(References.getSequence(intents.get(MAX_RECORD_COUNT).getReference()));
    }
    return intents;
  }

  /** Returns the first of the ascending {@code intents} that the page covers, and one more. */
  private Stream<Operation> selectCandidates(Stream<Operation> intents) {
    return intents
        .dropWhile(intent -> References.getSequence(intent.getReference()) < firstSequence)
        .takeWhile(intent -> References.getSequence(intent.getReference()) < page.getNextSequence())
        .limit(MAX_RECORD_COUNT + 1);
  }

  private boolean visitPaymentState(byte[] key, byte[] value) {
    long sequence = TableKeys.getNumber(key);
    if (followUpCount >= MAX_FOLLOW_UP_COUNT) {
      page.setNextSequence(sequence);
      return false;
    }
    PaymentState paymentState = Records.parseValue(PaymentState.getDefaultInstance(), value);
    paymentStates.put(sequence, paymentState);
    followUpCount += 1 + paymentState.getRefundReferencesCount();
    return true;
  }

  private boolean visitRecord(long sequence, byte[] record) {
    if (sequence >= page.getNextSequence()
        || page.getOperationsCount() >= MAX_RECORD_COUNT
        || recordBytes >= MAX_RECORD_BYTES) {
      page.setNextSequence(Math.min(sequence, page.getNextSequence()));
      return false;
    }
    page.addOperations(
        UnsafeByteOperations.unsafeWrap(
            state.getErasure().getTable().filterRecord(sequence, record)));
    recordBytes += record.length;
    return true;
  }

  private void addFollowUps(long sequence, PaymentState paymentState) {
    if (sequence < page.getNextSequence()) {
      page.addFollowUpsBuilder()
          .setPaymentReference(References.createReference(state.getShard(), sequence))
          .setState(paymentState)
          .addAllOperations(state.getLifecycle().getFollowUps(paymentState));
    }
  }
}
