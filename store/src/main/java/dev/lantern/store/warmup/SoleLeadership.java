package dev.lantern.store.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import java.util.ArrayList;
import java.util.List;

/** One term of the warm-up's shard. It has no journal: a command commits in the next task. */
final class SoleLeadership implements Leadership {
  private final NodeLoop loop;
  private final int shard;
  private final StateMachine machine;
  private final long epoch;
  private final List<Cancellable> registrations = new ArrayList<>();
  private long lastIndex;
  private boolean isStopped;

  /** Creates a term whose number is {@code epoch}, and whose entries follow {@code lastIndex}. */
  SoleLeadership(NodeLoop loop, int shard, StateMachine machine, long epoch, long lastIndex) {
    this.loop = loop;
    this.shard = shard;
    this.machine = machine;
    this.epoch = epoch;
    this.lastIndex = lastIndex;
  }

  /** Ends the term, and returns the index of its last entry. */
  long stop() {
    isStopped = true;
    registrations.forEach(Cancellable::cancel);
    machine.stopLeading();
    return lastIndex;
  }

  @Override
  public long getTerm() {
    return epoch;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public ClusterView getClusterView() {
    return ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT).build();
  }

  @Override
  public void proposeCommand(ByteString command) {
    confirmLeadership(() -> {
      LogPosition position = LogPosition.newBuilder().setTerm(epoch).setIndex(++lastIndex).build();
      machine.applyEntry(position, epoch, List.of(command));
    });
  }

  @Override
  public boolean isAtCapacity() {
    return false;
  }

  @Override
  public void awaitStandbyCopy(Runnable onCopied) {
    onCopied.run();
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    loop.execute(() -> {
      if (!isStopped) {
        onConfirmed.run();
      }
    });
  }

  @Override
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    registrations.add(loop.getRpc().registerHandler(shard, prototype, handler));
  }
}
