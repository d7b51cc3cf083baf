package dev.lantern.store.erasure;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.payments.erasure.ErasureTable;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.store.cold.ColdStores;
import dev.lantern.store.cold.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin routes on which a store or a log replica inspects its files, and serves its marks. */
public final class ErasureRoutes {
  public static final String REPORT_PATH = "/v1/erasure/report";

  private static final String SHARDS_PATH = "/v1/erasure/shards/";
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  private final NodeRuntime runtime;
  private final Map<Integer, ErasureTable> tablesByShard;
  private final @Nullable ObjectStore objects;

  /** A log replica has no tables and no {@code objects}. */
  public ErasureRoutes(
      NodeRuntime runtime,
      Map<Integer, ErasureTable> tablesByShard,
      @Nullable ObjectStore objects) {
    this.objects = objects;
    this.runtime = runtime;
    this.tablesByShard = tablesByShard;
  }

  /** Returns the marks of the first of {@code stores} that has a replica of the shard. */
  public static Inspection.MarkSource createMarkSource(AdminClient stores) {
    return (shard, firstSequence) -> {
      String path = SHARDS_PATH + shard + "/marks?first_sequence=" + firstSequence;
      try (InputStream body = stores.openStream("GET", path, null)) {
        return ErasureMarks.parseFrom(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  public void addRoutes() {
    runtime.getAdminServer().addRoute("GET", REPORT_PATH, _ -> inspectFiles());
    runtime
        .getAdminServer()
        .addStreamRoute(
            "GET",
            SHARDS_PATH + "{shard}/marks",
            "application/octet-stream",
            (request, body) ->
                readMarks(
                        Integer.parseInt(request.getPathParameter("shard")),
                        Long.parseLong(request.getQueryParameter("first_sequence")))
                    .writeTo(body));
  }

  private ErasureReport inspectFiles() throws IOException {
    Inspection inspection =
        new Inspection(runtime.getConfiguration().getErasure(), this::readMarks, Instant.now());
    new DataDirectoryInspector(inspection).inspectDirectory(runtime.getNode().dataDirectory());
    if (objects != null) {
      for (int shard : List.copyOf(tablesByShard.keySet())) {
        inspectObjects(inspection, objects, shard);
      }
    }
    return inspection.createReport();
  }

  /** Lists the objects, so that it also finds those that this store has not written. */
  private static void inspectObjects(Inspection inspection, ObjectStore objects, int shard)
      throws IOException {
    for (String key : objects.listKeys(ColdStores.getKeyPrefix(shard))) {
      inspection.inspectObject(
          objects.getLocation().replaceFirst("/?$", "/") + key,
          () -> objects.readObject(key).ifPresent(inspection::checkSegment));
    }
  }

  private ErasureMarks readMarks(int shard, long firstSequence) {
    getTable(shard);
    int loopIndex =
        runtime.getTopology().getShardAddress(runtime.getNode().name(), shard).loopIndex();
    return LoopCalls.awaitResult(
        runtime.getWorkerLoops().get(loopIndex - 1),
        READ_TIMEOUT,
        done ->
            done.accept(
                getTable(shard)
                    .readMarks(firstSequence, firstSequence + Inspection.MARK_RANGE_LENGTH)));
  }

  private ErasureTable getTable(int shard) {
    ErasureTable table = tablesByShard.get(shard);
    if (table == null) {
      throw new AdminException(
          HttpURLConnection.HTTP_UNAVAILABLE, "has no open replica of shard " + shard);
    }
    return table;
  }
}
