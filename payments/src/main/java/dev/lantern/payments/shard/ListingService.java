package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists one shard's entries, with the committed journal time before which that list is final. A
 * later leader continues from that time, whatever its own clock says.
 */
final class ListingService {
  private record WaitingQuery(ListOperations query, Consumer<Message> responder) {}

  private final AppliedState state;
  private final Leadership leadership;
  private final Proposer proposer;
  private final MerchantReads reads;

  /** Not empty exactly while one command that advances the journal time is uncommitted. */
  private final List<WaitingQuery> waitingQueries = new ArrayList<>();

  ListingService(
      AppliedState state, Leadership leadership, Proposer proposer, MerchantReads reads) {
    this.state = state;
    this.leadership = leadership;
    this.proposer = proposer;
    this.reads = reads;
  }

  void handleListOperations(ListOperations query, Consumer<Message> responder) {
    long minTimeMs = query.getMinJournalTimeMs();
    if (minTimeMs == 0) {
      leadership.confirmLeadership(() -> submitRead(query, responder));
    } else if (state.getJournalTimeMs() >= minTimeMs) {
      // These entries are final, so even a deposed leader has all of them (R7).
      submitRead(query, responder);
    } else {
      proposer.advanceJournalClock(minTimeMs);
      waitingQueries.add(new WaitingQuery(query, responder));
      if (waitingQueries.size() == 1) {
        // In every format this command has no effect besides its time.
        proposer.proposeCommand(
            ShardCommand.newBuilder().setSkippedSequenceCount(0), _ -> resumeQueries());
      }
    }
  }

  private void resumeQueries() {
    List<WaitingQuery> queries = List.copyOf(waitingQueries);
    waitingQueries.clear();
    queries.forEach(waiting -> handleListOperations(waiting.query(), waiting.responder()));
  }

  private void submitRead(ListOperations query, Consumer<Message> responder) {
    reads.submitRead(query.getMerchant(), () -> responder.accept(findEntries(query)));
  }

  private ListEntries findEntries(ListOperations query) {
    ListEntries entries =
        query.hasCustomerIndex()
            ? state.getLifecycle().getCustomers().getIndexes().findEntries(query)
            : state.getListings().findEntries(query);
    return entries.toBuilder().setJournalTimeMs(state.getJournalTimeMs()).build();
  }
}
