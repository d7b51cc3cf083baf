package dev.lantern.cli;

import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.EdgeProcess;
import picocli.CommandLine.Command;

@Command(name = "edge", description = "Run an edge: merchants' connections, outside both sites.")
final class EdgeCommand extends RoleCommand {
  EdgeCommand() {
    super(Role.EDGE);
  }

  @Override
  void startNode(NodeRuntime runtime) {
    EdgeProcess.start(runtime);
  }
}
