package dev.lantern.payments.settlement;

import com.google.protobuf.Message;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.FindKnownSequences;
import dev.lantern.payments.settlement.proto.KnownSequences;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.SettledBatches;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.proto.Verdicts;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.settlement.tables.TransactionChecker;
import dev.lantern.payments.shard.ShardLeader;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Answers a leader's requests that read records and batches. */
record SettlementReads(SettlementTables tables, ShardLeader leader) {
  /** Outcomes are immutable, but an unknown reference needs a replication round (R7). */
  void handleCheck(CheckTransactions request, Consumer<Message> responder) {
    Verdicts verdicts = checkTransactions(request);
    if (verdicts.getVerdictsList().contains(Verdict.UNKNOWN_REFERENCE)) {
      leader.getLeadership().confirmLeadership(() -> responder.accept(checkTransactions(request)));
    } else {
      responder.accept(verdicts);
    }
  }

  private Verdicts checkTransactions(CheckTransactions request) {
    Verdicts.Builder verdicts = Verdicts.newBuilder();
    for (var transaction : request.getTransactionsList()) {
      verdicts.addVerdicts(
          new TransactionChecker(tables)
              .checkTransaction(request.getAcquirer(), transaction, /* hasFormat2= */ true));
    }
    return verdicts.build();
  }

  void handleSequenceSearch(FindKnownSequences request, Consumer<Message> responder) {
    ShardState shard = tables.getShardState();
    KnownSequences.Builder known = KnownSequences.newBuilder();
    LongStream.range(request.getFirstSequence(), request.getEndSequence())
        .filter(sequence ->
            shard.findOperation(References.createReference(shard.getShard(), sequence)) != null)
        .forEach(known::addSequences);
    responder.accept(known.build());
  }

  void handlePageRead(ReadBatchPage request, Consumer<Message> responder) {
    readPages(request, new ArrayList<>(), responder);
  }

  /** Each page is a bulk read of its own, so that payments pass between them. */
  private void readPages(
      ReadBatchPage request, List<BatchPage> pages, Consumer<Message> responder) {
    BatchPage page = tables.getBatches(request.getAcquirer()).readPage(request);
    if (page == null) {
      return;
    }
    pages.add(page);
    if (page.getNextCursor() != 0
        && !page.getIsPartial()
        && pages.size() <= request.getFollowingPageCount()) {
      ReadBatchPage nextRequest = request.toBuilder().setCursor(page.getNextCursor()).build();
      leader.submitBulkRead(() -> readPages(nextRequest, pages, responder));
    } else {
      responder.accept(pages.removeFirst().toBuilder().addAllFollowingPages(pages).build());
    }
  }

  SettledBatches readSettledBatches(ListSettledBatches request) {
    ShardBatches batches = tables.getBatches(request.getAcquirer());
    return SettledBatches.newBuilder()
        .addAllBatches(batches.listSettledBatches(request.getMaxBatchId(), request.getLimit()))
        .build();
  }
}
