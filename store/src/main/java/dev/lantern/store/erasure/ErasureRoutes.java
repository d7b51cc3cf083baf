package dev.lantern.store.erasure;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.payments.erasure.ErasureTable;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.payments.proto.RedactedCustomers;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The admin routes on which a store or a log replica inspects its files, and serves its marks. */
public final class ErasureRoutes implements Inspection.MarkSource {
  public static final String REPORT_PATH = "/v1/erasure/report";

  private static final String SHARDS_PATH = "/v1/erasure/shards/";
  private static final int CUSTOMER_PAGE_SIZE = 4_096;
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
    return new RemoteMarkSource(stores);
  }

  private record RemoteMarkSource(AdminClient stores) implements Inspection.MarkSource {
    @Override
    public ErasureMarks readMarks(int shard, long firstSequence) {
      return readMessage(shard + "/marks?first_sequence=" + firstSequence, ErasureMarks.parser());
    }

    @Override
    public RedactedCustomers readRedactedCustomers(int shard, long firstReference) {
      return readMessage(
          shard + "/redacted-customers?first_reference=" + firstReference,
          RedactedCustomers.parser());
    }

    private <M> M readMessage(String path, Parser<M> parser) {
      try (InputStream body = stores.openStream("GET", SHARDS_PATH + path, null)) {
        return parser.parseFrom(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public void addRoutes() {
    runtime.getAdminServer().addRoute("GET", REPORT_PATH, _ -> inspectFiles());
    addShardRoute("marks", "first_sequence", this::readMarks);
    addShardRoute("redacted-customers", "first_reference", this::readRedactedCustomers);
  }

  private void addShardRoute(
      String name, String parameter, BiFunction<Integer, Long, Message> reader) {
    runtime
        .getAdminServer()
        .addStreamRoute(
            "GET",
            SHARDS_PATH + "{shard}/" + name,
            "application/octet-stream",
            (request, body) ->
                reader
                    .apply(
                        Integer.parseInt(request.getPathParameter("shard")),
                        Long.parseLong(request.getQueryParameter(parameter)))
                    .writeTo(body));
  }

  private ErasureReport inspectFiles() throws IOException {
    Inspection inspection =
        new Inspection(runtime.getConfiguration().getErasure(), this, Instant.now());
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

  @Override
  public ErasureMarks readMarks(int shard, long firstSequence) {
    return readTable(
        shard,
        table ->
            table.readMarksAndOwners(firstSequence, firstSequence + Inspection.MARK_RANGE_LENGTH));
  }

  @Override
  public RedactedCustomers readRedactedCustomers(int shard, long firstReference) {
    return readTable(
        shard, table -> table.readRedactedCustomers(firstReference, CUSTOMER_PAGE_SIZE));
  }

  private <M extends Message> M readTable(int shard, Function<ErasureTable, M> reader) {
    getTable(shard);
    int loopIndex =
        runtime.getTopology().getShardAddress(runtime.getNode().name(), shard).loopIndex();
    return LoopCalls.awaitResult(
        runtime.getWorkerLoops().get(loopIndex - 1),
        READ_TIMEOUT,
        done -> done.accept(reader.apply(getTable(shard))));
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
