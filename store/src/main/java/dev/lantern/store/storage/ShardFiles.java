package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDBException;

/** What a tool that writes shards offline needs beside a {@link StorageEngine}. */
public final class ShardFiles {
  private ShardFiles() {}

  /** Lets {@code threadCount} shards flush and compact at once. A store allows one of each. */
  public static void setBackgroundThreadCount(int threadCount) {
    Env.getDefault()
        .setBackgroundThreads(threadCount, Priority.LOW)
        .setBackgroundThreads(threadCount, Priority.HIGH);
  }

  /**
   * Gives each of {@code targetDirectories} the closed {@code shard} of an engine's {@code
   * directory}. Files that never change become hard links, so all must be on one file system.
   */
  public static void linkShard(Path directory, int shard, List<Path> targetDirectories)
      throws IOException {
    Path source = StorageEngine.getShardPath(directory, shard);
    try (Database database =
        new ShardDirectory(source, new DatabaseOptions(), () -> {}).openCurrent()) {
      for (Path targetDirectory : targetDirectories) {
        Path replica = Files.createDirectories(StorageEngine.getShardPath(targetDirectory, shard));
        Path target = replica.resolve(database.getDirectory().getFileName());
        database.linkCheckpoint(target);
        for (Path segment : database.getSegments().listFiles()) {
          if (!Files.exists(target.resolve(segment.getFileName()))) {
            Files.createLink(target.resolve(segment.getFileName()), segment);
          }
        }
        for (Path path : List.of(target, replica, targetDirectory)) {
          DurableFiles.syncPath(path);
        }
      }
    } catch (RocksDBException e) {
      throw new IOException("Cannot link shard=" + shard + " of " + directory, e);
    }
  }
}
