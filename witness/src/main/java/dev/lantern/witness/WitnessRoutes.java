package dev.lantern.witness;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.lantern.common.Json;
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
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The witness's admin API. */
public final class WitnessRoutes {
  /** Returns a {@link ClusterStatus}. */
  public static final String CLUSTER_PATH = "/v1/cluster";

  /** Returns the members of a {@link ClusterStatus} and of an {@link InDoubtSummary}. */
  public static final String STATUS_PATH = "/v1/status";

  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_TEXT_LENGTH = 200;

  /** The body of an operator command. {@code target} names a site or a store. */
  public record CommandBody(
      @Nullable String target, @Nullable String operator, @Nullable String reason) {}

  private final Executor controlLoop;
  private final WitnessNode node;
  private final InDoubtPoller poller;

  WitnessRoutes(Executor controlLoop, WitnessNode node, InDoubtPoller poller) {
    this.controlLoop = controlLoop;
    this.node = node;
    this.poller = poller;
  }

  /** Returns the path that takes a {@link CommandBody} and returns a {@link ClusterStatus}. */
  public static String getCommandPath(OperatorAction action) {
    return CLUSTER_PATH + "/" + ClusterStatus.formatAction(action);
  }

  void registerRoutes(AdminServer server) {
    server.addRoute("GET", CLUSTER_PATH, _ -> getClusterStatus());
    server.addRoute("GET", STATUS_PATH, _ -> getFullStatus());
    for (OperatorAction action :
        EnumSet.complementOf(
            EnumSet.of(
                OperatorAction.OPERATOR_ACTION_UNSPECIFIED,
                OperatorAction.OPERATOR_ACTION_REBUILD_WITNESSES,
                OperatorAction.UNRECOGNIZED))) {
      server.addRoute("POST", getCommandPath(action), request -> executeCommand(action, request));
    }
  }

  private ClusterStatus getClusterStatus() {
    return LoopCalls.awaitResult(
        controlLoop,
        LOOP_TIMEOUT,
        onResult ->
            onResult.accept(
                node.findStatus()
                    .orElseThrow(
                        () -> new AdminException(HTTP_UNAVAILABLE, node.describeObstacle()))));
  }

  private ObjectNode getFullStatus() {
    // The counts are taken after the status, so they are never older than its epoch.
    ObjectNode status = Json.MAPPER.valueToTree(getClusterStatus());
    InDoubtSummary summary = LoopCalls.awaitResult(controlLoop, LOOP_TIMEOUT, poller::pollShards);
    return status.setAll(Json.MAPPER.<ObjectNode>valueToTree(summary));
  }

  private ClusterStatus executeCommand(OperatorAction action, AdminRequest request)
      throws IOException {
    CommandBody body = request.readJson(CommandBody.class);
    OperatorCommand command =
        OperatorCommand.newBuilder()
            .setAction(action)
            .setTarget(body.target() == null ? "" : requireText("target", body.target()))
            .setOperator(
                requireText("operator", body.operator()) + "@" + request.getClientAddress())
            .setReason(requireText("reason", body.reason()))
            .build();
    CommandResult result =
        LoopCalls.awaitResult(
            controlLoop, LOOP_TIMEOUT, onResult -> node.submitCommand(command, onResult));
    return switch (result) {
      case CommandResult.Committed _ -> getClusterStatus();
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
