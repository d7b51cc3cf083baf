package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.DeltaList;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.History.DeltaContent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;

/** While the standby is absent, a leader offers its recent deltas to the log replicas. */
final class DeltaPublisher {
  /** Two seconds. A stale site applies about that much of the journal after the last delta. */
  private static final int CAPTURE_TICKS = 40;

  private static final int OFFER_TICKS = 20;

  /** A log replica that falls further behind gets a gap, which the journal covers. */
  private static final int MAX_DELTA_COUNT = 8;

  private static final long MAX_TOTAL_BYTES = 16 << 20;

  private final ShardContext context;
  private final Deque<DeltaContent> deltas = new ArrayDeque<>();
  private boolean isPublishing;
  private int ticksUntilCapture;
  private int ticksUntilOffer;

  DeltaPublisher(ShardContext context) {
    this.context = context;
  }

  void handleTick(History history, boolean shouldPublish) {
    if (!shouldPublish) {
      isPublishing = false;
      history.stopRecording();
      deltas.clear();
      return;
    }
    isPublishing = true;
    LogPosition position = context.log().getPositionAt(context.replicatedLog().getAppliedIndex());
    history.startRecording(position);
    if (--ticksUntilCapture <= 0 && history.captureDelta(position, this::addDelta)) {
      ticksUntilCapture = CAPTURE_TICKS;
    }
    if (!deltas.isEmpty() && --ticksUntilOffer <= 0) {
      sendOffer();
    }
  }

  Optional<ByteString> findFile(String name) {
    return deltas.stream()
        .map(content -> content.files().get(name))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private void addDelta(DeltaContent content) {
    if (!isPublishing) {
      return;
    }
    while (deltas.size() >= MAX_DELTA_COUNT
        || deltas.stream().mapToLong(old -> DeltaFormat.countBytes(old.delta())).sum()
            > MAX_TOTAL_BYTES) {
      deltas.removeFirst();
    }
    deltas.add(content);
    sendOffer();
  }

  private void sendOffer() {
    ticksUntilOffer = OFFER_TICKS;
    DeltaList.Builder offer = DeltaList.newBuilder();
    deltas.forEach(content -> offer.addDeltas(content.delta()));
    for (Topology.Node node : context.loop().topology().getNodes(Role.LOG_REPLICA)) {
      context.sendHistoryMessage(node.name(), HistoryMessage.newBuilder().setOffer(offer));
    }
  }
}
