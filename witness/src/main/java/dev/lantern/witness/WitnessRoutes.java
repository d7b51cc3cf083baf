package dev.lantern.witness;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.replication.witness.CommandResult;
import dev.lantern.replication.witness.WitnessNode;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The witness's admin API. */
public final class WitnessRoutes {
  /** Returns a {@link ClusterStatus}. */
  public static final String CLUSTER_PATH = "/v1/cluster";

  /**
   * Returns the members of a {@link ClusterStatus}, an {@link InDoubtSummary} and {@link
   * ExternalSystems}.
   */
  public static final String STATUS_PATH = "/v1/status";

  /** Takes an {@link ArchiveReport}, with {@code ?continuous=true} if more will follow. */
  public static final String ARCHIVE_PATH = "/v1/archive";

  /** Returns the {@link ClusterStatus} that this witness itself observes. */
  static final String LOCAL_PATH = CLUSTER_PATH + "/local";

  private static final Duration MAX_ARCHIVE_AGE = Duration.ofDays(36_500);
  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_TEXT_LENGTH = 200;

  /** The body of an operator command. {@code target} names a site or a store. */
  public record CommandBody(
      @Nullable String target, @Nullable String operator, @Nullable String reason) {}

  /** The body of {@code route-acquirer}. */
  public record RoutingBody(CommandBody command, RoutingChange change) {}

  /** {@code ageMs} ago, the archive could restore every entry that was committed. */
  public record ArchiveReport(long ageMs) {}

  private final Executor controlLoop;
  private final WitnessNode node;
  private final StatusSource source;
  private final ArchiveProgress archive;

  WitnessRoutes(
      Executor controlLoop, WitnessNode node, StatusSource source, ArchiveProgress archive) {
    this.controlLoop = controlLoop;
    this.node = node;
    this.source = source;
    this.archive = archive;
  }

  /** Returns the path that takes a {@link CommandBody} and returns a {@link ClusterStatus}. */
  public static String getCommandPath(OperatorAction action) {
    return CLUSTER_PATH + "/" + ClusterStatus.formatAction(action);
  }

  void registerRoutes(AdminServer server) {
    server.addRoute("GET", CLUSTER_PATH, source::getLeaderStatus);
    server.addRoute("GET", LOCAL_PATH, _ -> source.getLocalStatus());
    server.addRoute("GET", STATUS_PATH, source::pollFullStatus);
    server.addRoute("POST", ARCHIVE_PATH, this::recordArchiveAge);
    server.addRoute(
        "POST", getCommandPath(OperatorAction.OPERATOR_ACTION_ROUTE_ACQUIRER), this::changeRouting);
    for (OperatorAction action :
        EnumSet.complementOf(
            EnumSet.of(
                OperatorAction.OPERATOR_ACTION_UNSPECIFIED,
                OperatorAction.OPERATOR_ACTION_REBUILD_WITNESSES,
                OperatorAction.OPERATOR_ACTION_ROUTE_ACQUIRER,
                OperatorAction.UNRECOGNIZED))) {
      server.addRoute(
          "POST",
          getCommandPath(action),
          request ->
              executeCommand(
                  createCommand(action, request.readJson(CommandBody.class), request).build()));
    }
  }

  private Map<String, Object> recordArchiveAge(AdminRequest request) throws IOException {
    long ageMs = request.readJson(ArchiveReport.class).ageMs();
    if (ageMs < 0 || ageMs > MAX_ARCHIVE_AGE.toMillis()) {
      throw new AdminException(
          HTTP_BAD_REQUEST, "age_ms=" + ageMs + " is not from 0 to " + MAX_ARCHIVE_AGE.toMillis());
    }
    archive.recordAge(
        Duration.ofMillis(ageMs),
        request.findQueryParameter("continuous").map(Boolean::parseBoolean).orElse(false));
    return Map.of();
  }

  private ClusterStatus changeRouting(AdminRequest request) throws IOException {
    RoutingBody body = request.readJson(RoutingBody.class);
    if (body.command() == null || body.change() == null) {
      throw new AdminException(HTTP_BAD_REQUEST, "command and change are required");
    }
    OperatorCommand.Builder command =
        createCommand(OperatorAction.OPERATOR_ACTION_ROUTE_ACQUIRER, body.command(), request);
    return executeCommand(command.setRouting(body.change().toMessage(command.getTarget())).build());
  }

  private static OperatorCommand.Builder createCommand(
      OperatorAction action, CommandBody body, AdminRequest request) {
    return OperatorCommand.newBuilder()
        .setAction(action)
        .setTarget(body.target() == null ? "" : requireText("target", body.target()))
        .setOperator(requireText("operator", body.operator()) + "@" + request.getClientAddress())
        .setReason(requireText("reason", body.reason()));
  }

  private ClusterStatus executeCommand(OperatorCommand command) {
    // Status 503 after the commit would make the client repeat the command and its audit record.
    source.getLocalStatus();
    CommandResult result =
        LoopCalls.awaitResult(
            controlLoop, LOOP_TIMEOUT, onResult -> node.submitCommand(command, onResult));
    return switch (result) {
      case CommandResult.Committed _ -> source.getLocalStatus();
      case CommandResult.Refused(String cause) -> throw new AdminException(HTTP_CONFLICT, cause);
      case CommandResult.NotLeader _ ->
          throw new AdminException(HTTP_UNAVAILABLE, "it does not lead the witness group");
    };
  }

  private static String requireText(String name, @Nullable String text) {
    if (text == null
        || text.isBlank()
        || text.length() > MAX_TEXT_LENGTH
        || text.chars().anyMatch(Character::isISOControl)) {
      throw new AdminException(
          HTTP_BAD_REQUEST, name + " must be one line of 1 to " + MAX_TEXT_LENGTH + " characters");
    }
    return text;
  }
}
