package dev.lantern.simulation.check;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.MemoryCheckpoint;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.proto.ViewUpdate;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.segment.SegmentedHistory;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.shard.StateMachine;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * R8: no deletion leaves a site unable to recover a segment without the other site. It reads the
 * disks, and trusts no node's statement. It requires a run without cold storage or expiry.
 */
public final class HistoryChecker {
  /** What a store or log replica holds of one shard. Its log has the entries in (start, last]. */
  public record ReplicaContent(MemoryCheckpoint checkpoint, long startIndex, long lastIndex) {}

  /** The disk of a store or log replica, whether or not its process runs. */
  public interface ReplicaDisk {
    Topology.Node getNode();

    ReplicaContent readContent(int shard);

    List<String> listJournalFiles();
  }

  private record Seal(SealedSegment segment, String fileName, long index) {}

  private record SiteShard(Location site, int shard) {}

  private record Copy(Location site, int shard, String fileName) {}

  /**
   * A damaged store may have stated history through {@code lastIndex}, and so have released the
   * journal through {@code releasedIndex}.
   */
  private record Damage(long lastIndex, long releasedIndex) {}

  private final List<? extends ReplicaDisk> disks;
  private final Map<Integer, List<Seal>> sealsByShard = new TreeMap<>();
  private final Map<Integer, Long> tailBasesByShard = new HashMap<>();
  private final Map<SiteShard, Damage> damages = new HashMap<>();
  private final Set<Copy> recoverableCopies = new HashSet<>();
  private final Set<Location> checkedSites = EnumSet.of(Location.A, Location.B);
  private NodeReport lastReport = NodeReport.getDefaultInstance();
  private boolean isWaived;

  public HistoryChecker(List<? extends ReplicaDisk> disks) {
    this.disks = disks;
  }

  /** Records the segments that the entry at {@code index} has sealed in {@code state}. */
  public void observeAppliedEntry(int shard, long index, StateMachine state) {
    SegmentedStorage storage = ((SegmentedHistory) state.findHistory().orElseThrow()).getStorage();
    List<Seal> seals = sealsByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
    long sealedEnd = seals.isEmpty() ? 0 : seals.getLast().segment().getEndSequence();
    for (SealedSegment segment : storage.listSegments(sealedEnd, Integer.MAX_VALUE)) {
      seals.add(new Seal(segment, SegmentFormat.getFileName(segment), index));
    }
  }

  /**
   * Checks the disks at each report of a store or log replica, and so after any deletion on it. R8
   * does not apply below format 5, or to a site that has been retired.
   */
  public void observeMessage(Message message) {
    if (message instanceof NodeReport report && report.hasStore() && !report.equals(lastReport)) {
      // Each witness gets a copy.
      lastReport = report;
      checkCopies();
    } else if (message instanceof ViewUpdate update) {
      isWaived |= !ClusterFormat.hasFormat5(update.getView());
      if (!update.getView().getRetiredSite().isEmpty()) {
        checkedSites.remove(Location.parseSite(update.getView().getRetiredSite()));
      }
      update
          .getView()
          .getShardsList()
          .forEach(shard ->
              tailBasesByShard.put(
                  shard.getShard(), shard.hasBase() ? shard.getBase().getIndex() : Long.MAX_VALUE));
    }
  }

  /** Called before {@code disk} is damaged. What that damage destroys is no deletion. */
  public void observeDamage(ReplicaDisk disk) {
    recoverableCopies.clear();
    for (int shard : sealsByShard.keySet()) {
      long lastIndex = disk.readContent(shard).lastIndex();
      damages.merge(
          new SiteShard(disk.getNode().location(), shard),
          new Damage(lastIndex, Math.min(lastIndex, tailBasesByShard.getOrDefault(shard, 0L))),
          (a, b) ->
              new Damage(
                  Math.max(a.lastIndex(), b.lastIndex()),
                  Math.max(a.releasedIndex(), b.releasedIndex())));
    }
  }

  /** Called before a node starts. The loss of its unsynced writes is no deletion. */
  public void observeRestart() {
    recoverableCopies.clear();
  }

  /** Throws if a site can no longer recover a segment that it could at the previous call. */
  private void checkCopies() {
    if (!isWaived) {
      sealsByShard.forEach(
          (shard, seals) -> checkedSites.forEach(site -> checkSite(site, shard, seals)));
    }
  }

  private void checkSite(Location site, int shard, List<Seal> seals) {
    if (seals.isEmpty()) {
      return;
    }
    Damage damage = damages.getOrDefault(new SiteShard(site, shard), new Damage(0, 0));
    List<ReplicaContent> stores = readContents(site, shard);
    List<ReplicaContent> logs = readContents(Location.THIRD, shard);
    for (Seal seal : seals) {
      Copy copy = new Copy(site, shard, seal.fileName());
      if (seal.index() <= damage.lastIndex()
          || stores.stream().anyMatch(store -> holdsSegment(store, seal))
          || stores.stream()
              .filter(store -> store.lastIndex() >= Math.max(1, damage.releasedIndex()))
              .anyMatch(store -> canReproduceSegment(store, logs, seal))
          || isOnLogReplica(shard, seal)) {
        recoverableCopies.add(copy);
      } else if (recoverableCopies.contains(copy)) {
        throw new InvariantViolation(
            "no deletion removes a site's last copy",
            "%s sealIndex=%d stores=%s logReplicas=%s"
                .formatted(copy, seal.index(), describeContents(stores), describeContents(logs)));
      }
    }
  }

  private static boolean holdsSegment(ReplicaContent store, Seal seal) {
    MemoryCheckpoint checkpoint = store.checkpoint();
    return checkpoint.containsSegments(seal.fileName())
        || (checkpoint.getPosition().getIndex() >= seal.index()
            && LongStream.range(seal.segment().getFirstSequence(), seal.segment().getEndSequence())
                .anyMatch(checkpoint::containsRecords));
  }

  private static boolean canReproduceSegment(
      ReplicaContent store, List<ReplicaContent> logs, Seal seal) {
    long checkpointIndex = store.checkpoint().getPosition().getIndex();
    if (checkpointIndex >= seal.index() || checkpointIndex < store.startIndex()) {
      return false;
    }
    return store.lastIndex() >= seal.index()
        || logs.stream()
            .anyMatch(
                log -> log.startIndex() <= store.lastIndex() && log.lastIndex() >= seal.index());
  }

  private boolean isOnLogReplica(int shard, Seal seal) {
    String name = "shard-" + shard + "-" + seal.fileName() + ".tail";
    return disks.stream()
        .filter(disk -> disk.getNode().role() == Role.LOG_REPLICA)
        .anyMatch(disk -> disk.listJournalFiles().contains(name));
  }

  private List<ReplicaContent> readContents(Location location, int shard) {
    return disks.stream()
        .filter(disk -> disk.getNode().location() == location)
        .map(disk -> disk.readContent(shard))
        .toList();
  }

  private static List<String> describeContents(List<ReplicaContent> contents) {
    return contents.stream()
        .map(content ->
            "(checkpoint=%d start=%d last=%d)"
                .formatted(
                    content.checkpoint().getPosition().getIndex(),
                    content.startIndex(),
                    content.lastIndex()))
        .toList();
  }
}
