package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The files that the other log replicas have confirmed as durable. A confirmation belongs to one
 * process lifetime, because a restarted log replica may have lost its disk (R6).
 */
final class PeerCopies {
  private final ShardContext context;
  private final Map<Member, Set<String>> namesByPeer = new HashMap<>();
  private List<Member> inSyncPeers = List.of();

  PeerCopies(ShardContext context) {
    this.context = context;
  }

  void updateConfiguration(ShardConfiguration configuration) {
    inSyncPeers =
        configuration.getInSyncList().stream()
            .filter(member -> context.isLogReplica(member.getNode()))
            .filter(member -> !member.getNode().equals(context.getSelf().getNode()))
            .toList();
  }

  void recordCopies(SegmentList response) {
    Member peer = response.getHolder();
    namesByPeer
        .keySet()
        .removeIf(old ->
            old.getNode().equals(peer.getNode())
                && !old.equals(peer)
                && !inSyncPeers.contains(old));
    Set<String> names = namesByPeer.computeIfAbsent(peer, _ -> new HashSet<>());
    response.getFilesList().forEach(file -> names.add(file.getName()));
  }

  /** Returns those of {@code files} that a log replica of the in-sync set may lack. */
  List<SnapshotFile> selectUnconfirmed(List<SnapshotFile> files) {
    return files.stream().filter(file -> !isConfirmed(file.getName())).toList();
  }

  boolean isConfirmed(String name) {
    return inSyncPeers.stream()
        .allMatch(peer -> namesByPeer.getOrDefault(peer, Set.of()).contains(name));
  }

  /** Drops the confirmations of the files that this log replica has deleted. */
  void retainFiles(Set<String> names) {
    namesByPeer.values().forEach(confirmedNames -> confirmedNames.retainAll(names));
  }
}
