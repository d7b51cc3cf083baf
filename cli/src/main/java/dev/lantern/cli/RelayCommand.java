package dev.lantern.cli;

import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.RelayProcess;
import picocli.CommandLine.Command;

@Command(name = "relay", description = "Run a relay: acquirer connections, outside both sites.")
final class RelayCommand extends RoleCommand {
  RelayCommand() {
    super(Role.RELAY);
  }

  @Override
  void startNode(NodeRuntime runtime) {
    RelayProcess.start(runtime);
  }
}
