package dev.lantern.store.backup;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.shard.BackupSource;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.SegmentCopies;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.store.proto.BackupRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The admin routes on which a store streams length-delimited {@link BackupRecord}s. */
public final class BackupRoutes {
  private static final String PATH = "/v1/backup/shards/";
  private static final String CONTENT_TYPE = "application/octet-stream";
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PROGRESS_RESPONSE_DELAY = Duration.ofSeconds(1);
  private static final int SEGMENTS_PER_CHUNK = 128;
  private static final int MAX_RANGES_PER_RESPONSE = 64;

  private final NodeRuntime runtime;
  private final ReplicaNode node;

  public BackupRoutes(NodeRuntime runtime, ReplicaNode node) {
    this.runtime = runtime;
    this.node = node;
  }

  static String getEntriesPath(int shard, long afterIndex) {
    return PATH + shard + "/entries?after=" + afterIndex;
  }

  static String getProgressPath(int shard, long archivedIndex) {
    return PATH + shard + "/progress?archived=" + archivedIndex;
  }

  static String getSnapshotPath(int shard) {
    return PATH + shard + "/snapshot";
  }

  static String getSegmentPath(int shard, String name) {
    return PATH + shard + "/segments/" + name;
  }

  /** Adds the only route of a log replica. */
  public void addEntriesRoute() {
    runtime
        .getAdminServer()
        .addStreamRoute("GET", PATH + "{shard}/entries", CONTENT_TYPE, this::sendEntries);
  }

  public void addRoutes() {
    addEntriesRoute();
    runtime
        .getAdminServer()
        .addStreamRoute("GET", PATH + "{shard}/segments/{name}", CONTENT_TYPE, this::sendSegment);
    runtime
        .getAdminServer()
        .addStreamRoute("GET", PATH + "{shard}/snapshot", CONTENT_TYPE, this::sendSnapshot);
    runtime.getAdminServer().addRoute("POST", PATH + "{shard}/progress", this::recordProgress);
  }

  /** Responds after a second, or as soon as a request waits for an entry that is not archived. */
  private Map<String, Object> recordProgress(AdminRequest request) {
    int shard = parseShard(request);
    long index = Long.parseLong(request.getQueryParameter("archived"));
    CompletableFuture<Map<String, Object>> response = new CompletableFuture<>();
    awaitResult(
        shard,
        done -> {
          getSource(shard).reportArchivedIndex(index, () -> response.complete(Map.of()));
          done.accept(true);
        });
    return response
        .completeOnTimeout(Map.of(), PROGRESS_RESPONSE_DELAY.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  private void sendEntries(AdminRequest request, OutputStream body) throws IOException {
    int shard = parseShard(request);
    long index = Long.parseLong(request.getQueryParameter("after"));
    for (int count = 0; count < MAX_RANGES_PER_RESPONSE; count++) {
      long afterIndex = index;
      BackupRecord record = awaitResult(shard, done -> readRecord(shard, afterIndex, done));
      record.writeDelimitedTo(body);
      EntryRange range = record.getEntries();
      index = range.getPrevious().getIndex() + range.getEntriesCount();
      if (index == range.getCommitIndex()) {
        return;
      }
    }
  }

  private void readRecord(int shard, long afterIndex, Consumer<BackupRecord> onRead) {
    BackupSource source = getSource(shard);
    BackupRecord.Builder record =
        BackupRecord.newBuilder().setIsFromLeader(source.isServingLeader());
    source.readEntries(
        afterIndex,
        range -> {
          if (range.getPrevious().getIndex() > afterIndex) {
            record.addAllAdoptions(source.getAdoptions());
          }
          onRead.accept(record.setEntries(range).build());
        });
  }

  private void sendSnapshot(AdminRequest request, OutputStream body) throws IOException {
    int shard = parseShard(request);
    CompletableFuture<SnapshotReader> openedReader = new CompletableFuture<>();
    try {
      SnapshotReader reader =
          awaitResult(
              shard,
              done -> {
                openedReader.complete(
                    getSource(shard).openSnapshot().orElseThrow(() -> refuseSnapshot(shard)));
                done.accept(openedReader.join());
              });
      BackupRecord.newBuilder()
          .setSnapshotPosition(reader.getPosition())
          .build()
          .writeDelimitedTo(body);
      sendSegmentList(shard, body);
      ByteString chunk;
      do {
        chunk = awaitResult(shard, reader::readChunk);
        BackupRecord.newBuilder().setSnapshotChunk(chunk).build().writeDelimitedTo(body);
      } while (!chunk.isEmpty());
    } finally {
      // This also closes a reader that the loop opens after the wait has timed out.
      openedReader.thenAcceptAsync(SnapshotReader::close, getLoop(shard));
    }
  }

  /** The applied state has every segment of the snapshot, and perhaps a few later ones. */
  private void sendSegmentList(int shard, OutputStream body) throws IOException {
    for (long sequence = 0; ; ) {
      long afterSequence = sequence;
      List<SegmentRevision> segments =
          awaitResult(
              shard,
              done ->
                  done.accept(getSegments(shard).listSegments(afterSequence, SEGMENTS_PER_CHUNK)));
      if (!segments.isEmpty()) {
        BackupRecord.newBuilder()
            .setSnapshotChunk(ArchivedSegments.encodeList(segments))
            .build()
            .writeDelimitedTo(body);
      }
      if (segments.size() < SEGMENTS_PER_CHUNK) {
        return;
      }
      sequence = segments.getLast().getSegment().getEndSequence();
    }
  }

  private void sendSegment(AdminRequest request, OutputStream body) throws IOException {
    int shard = parseShard(request);
    String name = request.getPathParameter("name");
    byte[] file = awaitResult(shard, done -> getSegments(shard).readSegment(name, done));
    if (file.length == 0) {
      throw new AdminException(HTTP_UNAVAILABLE, "has no intact segment name=" + name);
    }
    body.write(file);
  }

  private SegmentCopies getSegments(int shard) {
    return getSource(shard).findSegments().orElseThrow(() -> refuseShard(shard));
  }

  private static AdminException refuseShard(int shard) {
    return new AdminException(HTTP_UNAVAILABLE, "has no replica of shard " + shard);
  }

  private static AdminException refuseSnapshot(int shard) {
    return new AdminException(
        HTTP_UNAVAILABLE, "is still installing the state or importing the keys of shard " + shard);
  }

  private int parseShard(AdminRequest request) {
    int shard = Integer.parseInt(request.getPathParameter("shard"));
    if (shard < 0 || shard > runtime.getTopology().getPaymentShardCount()) {
      throw new IllegalArgumentException("shard=" + shard + " does not exist");
    }
    return shard;
  }

  private <T> T awaitResult(int shard, Consumer<Consumer<T>> operation) {
    return LoopCalls.awaitResult(getLoop(shard), READ_TIMEOUT, operation);
  }

  private BackupSource getSource(int shard) {
    return node.findBackupSource(getLoopIndex(shard), shard).orElseThrow(() -> refuseShard(shard));
  }

  private NodeLoop getLoop(int shard) {
    return runtime.getWorkerLoops().get(getLoopIndex(shard) - 1);
  }

  private int getLoopIndex(int shard) {
    return runtime.getTopology().getShardAddress(runtime.getNode().name(), shard).loopIndex();
  }
}
