package dev.lantern.simulation.machine;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.consensus.WitnessDisk;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.replication.witness.WitnessNode;
import dev.lantern.replication.witness.WitnessTimings;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A witness: the real consensus and policy code, with its one file in memory. */
public final class WitnessMachine extends Machine {
  private final Topology topology;
  private final RandomGenerator random;
  private final Consumer<String> trace;
  private @Nullable ByteString content;
  private @Nullable ByteString contentImage;
  private @Nullable WitnessNode witness;

  public WitnessMachine(
      SimulatedWorld world,
      Topology topology,
      Topology.Node node,
      int replicasPerSite,
      Consumer<String> trace) {
    super(world, node);
    this.topology = topology;
    this.random = world.getRandom();
    this.trace = trace;
    this.content = InitialState.createContent(topology, replicasPerSite);
    this.contentImage = content;
  }

  /** Returns the running witness if it believes that it leads the group. */
  public Optional<WitnessNode> findLeader() {
    return Optional.ofNullable(witness).filter(node -> isRunning() && node.isLeader());
  }

  /** Replaces the file of a witness that is not running. */
  public void setContent(ByteString newContent) {
    content = newContent;
  }

  @Override
  public void captureDiskImage() {
    contentImage = content;
  }

  @Override
  public void damageDisk(DiskDamage damage) {
    content =
        switch (damage) {
          case WIPE -> null;
          case ROLLBACK -> contentImage;
          case CORRUPTION ->
              content == null ? null : content.substring(0, random.nextInt(content.size() + 1));
        };
  }

  @Override
  protected void startNode(List<ReplicaNode.Loop> loops) {
    ReplicaNode.Loop loop = loops.getFirst();
    Executor ioThread = new SimulatedIoThread(loop.scheduler(), this::isDiskHung);
    WitnessDisk disk =
        new WitnessDisk() {
          @Override
          public Optional<ByteString> readContent() {
            return Optional.ofNullable(content);
          }

          @Override
          public void writeContent(ByteString newContent, Runnable onDurable) {
            ioThread.execute(() -> content = newContent);
            ioThread.execute(onDurable);
          }
        };
    witness =
        new WitnessNode(
            loop.scheduler(),
            loop.network(),
            topology,
            disk,
            WitnessTimings.DEFAULT,
            line -> trace.accept(getNode().name() + ": " + line));
  }
}
