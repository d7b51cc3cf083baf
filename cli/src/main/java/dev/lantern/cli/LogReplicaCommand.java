package dev.lantern.cli;

import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.store.ReplicaProcess;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "log-replica",
    description = "Run a log replica, which keeps the journal entries that the standby may lack.")
final class LogReplicaCommand extends RoleCommand {
  LogReplicaCommand() {
    super(Role.LOG_REPLICA);
  }

  @Override
  void startNode(NodeRuntime runtime) throws IOException {
    ReplicaProcess.startLogReplica(runtime);
  }
}
