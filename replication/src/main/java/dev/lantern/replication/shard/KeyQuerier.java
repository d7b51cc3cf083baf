package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.KeyAnswer;
import dev.lantern.replication.proto.KeyQuery;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Asks the log replicas which files of a {@link Backlog} may hold the keys that reads need. A new
 * key is then known to be new after one round trip, however large the backlog is.
 */
final class KeyQuerier {
  private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final int REPEAT_TICKS = 5;

  private final ShardContext context;
  private final Applier applier;
  private final Backlog backlog;

  /** An answer for an earlier state would not cover the files that a later skip has added. */
  private final long stateId;

  private final Set<Long> unansweredHashes = new HashSet<>();
  private boolean isScheduled;
  private int ticksSinceAnswer;
  private int ticksSinceRepeat;

  KeyQuerier(ShardContext context, Applier applier, Backlog backlog) {
    this.context = context;
    this.applier = applier;
    this.backlog = backlog;
    this.stateId = context.loop().scheduler().getRandom().nextLong();
  }

  /** Returns whether reads wait although no log replica answers, so that only the import helps. */
  boolean isUnanswered() {
    return ticksSinceAnswer > 2 * REPEAT_TICKS;
  }

  void scheduleQuery() {
    if (!isScheduled) {
      isScheduled = true;
      context.loop().scheduler().schedule(BATCH_NANOS, this::sendQuery);
    }
  }

  void handleTick() {
    if (!unansweredHashes.isEmpty()) {
      ticksSinceAnswer++;
    }
    if (++ticksSinceRepeat >= REPEAT_TICKS) {
      ticksSinceRepeat = 0;
      unansweredHashes.clear();
      backlog.resumeReads();
      applier.resumeAfterSegment();
    }
    sendQuery();
  }

  void handleAnswer(KeyAnswer answer) {
    if (answer.getStateId() == stateId) {
      ticksSinceAnswer = 0;
      answer.getHashesList().forEach(unansweredHashes::remove);
      backlog.recordAnswer(answer);
      applier.resumeAfterSegment();
    }
  }

  private void sendQuery() {
    isScheduled = false;
    KeyQuery.Builder query = KeyQuery.newBuilder().setStateId(stateId);
    backlog.takeDemandedHashes().stream().filter(unansweredHashes::add).forEach(query::addHashes);
    if (query.getHashesCount() == 0) {
      return;
    }
    backlog.getFiles().forEach(file -> query.addFileIds(file.getId()));
    for (Topology.Node node : context.loop().topology().getNodes(Role.LOG_REPLICA)) {
      context.sendHistoryMessage(node.name(), HistoryMessage.newBuilder().setKeyQuery(query));
    }
  }
}
