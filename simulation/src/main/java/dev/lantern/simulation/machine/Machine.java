package dev.lantern.simulation.machine;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The host of one node. It outlives the node's processes and owns its disk, if it has one. */
public abstract class Machine {
  /** What can happen to the disk of a stopped node. */
  public enum DiskDamage {
    WIPE,
    /** Returns the disk to an earlier moment, as a restored image would. */
    ROLLBACK,
    CORRUPTION
  }

  private final SimulatedWorld world;
  private final Topology.Node node;
  private @Nullable SimulatedProcess process;
  private boolean isDiskHung;
  private long addedDiskNanos;
  private Function<Topology.Node, Supplier<NodeSettings>> settingsLoader =
      _ -> NodeSettings::getDefaultInstance;
  private MachineSpeed speed = MachineSpeed.UNLIMITED;

  protected Machine(SimulatedWorld world, Topology.Node node) {
    this.world = world;
    this.node = node;
  }

  public final Topology.Node getNode() {
    return node;
  }

  public final boolean isRunning() {
    return process != null;
  }

  /** Starts the node unless it is running. */
  public final void start() {
    if (process != null) {
      return;
    }
    SimulatedProcess newProcess = world.startProcess(node.name());
    process = newProcess;
    List<ReplicaNode.Loop> loops =
        IntStream.rangeClosed(0, node.workerCount())
            .mapToObj(newProcess::getNetwork)
            .map(network -> createLoop(newProcess, network))
            .toList();
    startNode(loops);
  }

  /** Kills the process. Writes that were not fsynced stay in the page cache. */
  public final void kill() {
    if (process != null) {
      process.kill();
      process = null;
    }
  }

  public final void setPaused(boolean isPaused) {
    if (process != null && isPaused) {
      process.pause();
    } else if (process != null) {
      process.resume();
    }
  }

  public final void setWallClockErrorMillis(long errorMillis) {
    if (process != null) {
      process.setWallClockErrorMillis(errorMillis);
    }
  }

  public final void setDiskHung(boolean isHung) {
    isDiskHung = isHung;
  }

  /** Delays each operation of the journal's disk by {@code delayNanos}. */
  public final void setAddedDiskNanos(long delayNanos) {
    addedDiskNanos = delayNanos;
  }

  public final void setSpeed(MachineSpeed speed) {
    this.speed = speed;
  }

  /** Kills the process and loses the page cache. */
  public void losePower() {
    kill();
  }

  /** Remembers the disk's content for a later {@link DiskDamage#ROLLBACK}. */
  public void captureDiskImage() {}

  /** Damages the disk of a node that is not running. */
  public void damageDisk(DiskDamage damage) {}

  /** {@code loader} reads the configuration for each new process. By default it is not checked. */
  public final void setSettingsLoader(Function<Topology.Node, Supplier<NodeSettings>> loader) {
    settingsLoader = loader;
  }

  protected final Supplier<NodeSettings> createSettingsSource() {
    return settingsLoader.apply(node);
  }

  protected final boolean isDiskHung() {
    return isDiskHung;
  }

  protected final long getAddedDiskNanos() {
    return addedDiskNanos;
  }

  protected final SimulatedWorld getWorld() {
    return world;
  }

  protected final MachineSpeed getSpeed() {
    return speed;
  }

  /** Constructs the product's node on {@code loops}: the control loop, then the workers. */
  protected abstract void startNode(List<ReplicaNode.Loop> loops);

  private ReplicaNode.Loop createLoop(SimulatedProcess process, Network network) {
    if (network.getLocalAddress().loopIndex() == 0
        || node.role() == Role.GATEWAY
        || node.role() == Role.RELAY) {
      return new ReplicaNode.Loop(process, network, new Rpc(process, network));
    }
    SimulatedWorkerLoop worker = new SimulatedWorkerLoop(process, network, this::getSpeed);
    return new ReplicaNode.Loop(worker, worker, new Rpc(worker, worker));
  }
}
