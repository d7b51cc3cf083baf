package dev.lantern.replication.shard;

import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.KeyAnswer;
import dev.lantern.replication.proto.KeyQuery;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The filters of a log replica's index files, which tell a store that a key is in none of them. */
final class IndexFilters {
  /** For all shards together: about 89 million keys. A store must import the newer files first. */
  private static final long TOTAL_FILTER_BYTES = 256 << 20;

  /** Reads a file and builds its filter off the loop. It yields nothing if the file is damaged. */
  @FunctionalInterface
  interface FilterLoader {
    void loadFilter(String name, Consumer<Optional<KeyFilter>> onLoaded);
  }

  private final ShardContext context;
  private final FilterLoader loader;
  private final Map<Long, KeyFilter> filtersById = new HashMap<>();
  private final Queue<String> unloadedNames = new ArrayDeque<>();
  private Set<Long> retainedIds = Set.of();
  private boolean isLoading;

  IndexFilters(ShardContext context, FilterLoader loader) {
    this.context = context;
    this.loader = loader;
  }

  /** {@code files} are all that the log replica retains, oldest first. */
  void updateFiles(List<SnapshotFile> files) {
    List<String> names =
        files.stream().map(SnapshotFile::getName).filter(IndexFiles::isIndexFile).toList();
    Set<Long> previousIds = retainedIds;
    retainedIds = names.stream().map(IndexFiles::parseId).collect(Collectors.toSet());
    filtersById.keySet().retainAll(retainedIds);
    names.stream()
        .filter(name -> !previousIds.contains(IndexFiles.parseId(name)))
        .forEach(unloadedNames::add);
    loadNextFilter();
  }

  /** Stays silent unless it has every filter, so that no key looks new by mistake. */
  void answerQuery(String storeNode, KeyQuery query) {
    KeyAnswer.Builder answer =
        KeyAnswer.newBuilder().setStateId(query.getStateId()).addAllHashes(query.getHashesList());
    for (long fileId : query.getFileIdsList()) {
      KeyFilter filter = filtersById.get(fileId);
      if (filter == null) {
        return;
      }
      for (int index = 0; index < query.getHashesCount(); index++) {
        if (filter.mayContain(query.getHashes(index))) {
          answer.addCandidateHashes(query.getHashes(index)).addCandidateFileIds(fileId);
        }
      }
    }
    context.sendHistoryMessage(storeNode, HistoryMessage.newBuilder().setKeyAnswer(answer));
  }

  private void loadNextFilter() {
    long maxBytes = TOTAL_FILTER_BYTES / context.loop().topology().getPaymentShardCount();
    unloadedNames.removeIf(name -> !retainedIds.contains(IndexFiles.parseId(name)));
    if (isLoading
        || unloadedNames.isEmpty()
        || filtersById.values().stream().mapToLong(KeyFilter::getByteCount).sum() >= maxBytes) {
      return;
    }
    isLoading = true;
    String name = unloadedNames.remove();
    loader.loadFilter(
        name,
        filter -> {
          isLoading = false;
          filter.ifPresent(loaded -> filtersById.put(IndexFiles.parseId(name), loaded));
          loadNextFilter();
        });
  }
}
