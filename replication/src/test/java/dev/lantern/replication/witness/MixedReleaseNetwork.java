package dev.lantern.replication.witness;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Network;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.WitnessObservation;
import java.util.Set;
import java.util.function.BiConsumer;

/** Sends the messages of {@code oldReleaseNodes} with the previous format version. */
record MixedReleaseNetwork(Network network, Set<String> oldReleaseNodes) implements Network {
  @Override
  public Address getLocalAddress() {
    return network.getLocalAddress();
  }

  @Override
  public void send(Address destination, Message message) {
    boolean isOld = oldReleaseNodes.contains(getLocalAddress().node());
    network.send(
        destination,
        isOld && message instanceof WitnessObservation observation
            ? observation.toBuilder().setFormatVersion(FormatVersions.FORMAT_3).build()
            : message);
  }

  @Override
  public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
    network.register(
        prototype, (source, message) -> handler.accept(source, downgradeReport(message)));
  }

  @SuppressWarnings("unchecked")
  private <M extends Message> M downgradeReport(M message) {
    return message instanceof NodeReport report && oldReleaseNodes.contains(report.getNode())
        ? (M) report.toBuilder().setFormatVersion(FormatVersions.FORMAT_3).build()
        : message;
  }
}
