package dev.lantern.replication.consensus;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.proto.GroupRecoveryRequest;
import dev.lantern.replication.proto.GroupRecoveryResponse;
import dev.lantern.replication.proto.WitnessRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Rule R6 for witnesses. A process cannot know that its disk is current, so it takes part in
 * nothing until it has merged the records of all other witnesses, read after it started.
 *
 * <p>Whatever an earlier incarnation promised or accepted came from a candidate or leader that
 * holds at least as much, so the merged record covers it. Witnesses that are themselves recovering
 * respond too, which lets the group restart as a whole.
 */
final class GroupRecovery {
  private final Network network;
  private final Acceptor acceptor;
  private final long nonce;
  private final Supplier<List<Address>> peers;
  private final Set<Address> mergedPeers = new HashSet<>();
  private boolean isComplete;

  GroupRecovery(Network network, Acceptor acceptor, Supplier<List<Address>> peers, long nonce) {
    this.network = network;
    this.acceptor = acceptor;
    this.nonce = nonce;
    this.peers = peers;
    network.register(GroupRecoveryRequest.getDefaultInstance(), this::handleRequest);
    network.register(GroupRecoveryResponse.getDefaultInstance(), this::handleResponse);
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Describes what an incomplete recovery waits for. */
  String describeObstacle() {
    List<Address> missingPeers = listMissingPeers();
    if (!missingPeers.isEmpty()) {
      return "it restarted and waits for " + missingPeers.stream().map(Address::node).toList();
    }
    return acceptor.getRecord().hasAccepted()
        ? "it waits for its disk"
        : "no witness has a state file; if the stores have data, see 'lantern cluster"
            + " rebuild-witnesses', and for a new cluster 'lantern init --witness'";
  }

  /** Completes the recovery if possible, and otherwise repeats the unanswered requests. */
  void advanceRecovery() {
    List<Address> missingPeers = listMissingPeers();
    boolean hasState = acceptor.getRecord().hasAccepted();
    isComplete = missingPeers.isEmpty() && hasState && acceptor.isRecordDurable();
    GroupRecoveryRequest request = GroupRecoveryRequest.newBuilder().setNonce(nonce).build();
    // Without any state, one of the peers may yet be initialized and restarted.
    (hasState ? missingPeers : peers.get()).forEach(peer -> network.send(peer, request));
  }

  private List<Address> listMissingPeers() {
    return peers.get().stream().filter(peer -> !mergedPeers.contains(peer)).toList();
  }

  private void handleRequest(Address source, GroupRecoveryRequest request) {
    // A witness with a new name must not vote while this one still counts its predecessor.
    if (!peers.get().contains(source)) {
      return;
    }
    network.send(
        source,
        GroupRecoveryResponse.newBuilder()
            .setNonce(request.getNonce())
            .setRecord(acceptor.getRecord())
            .setIsRecovered(isComplete)
            .build());
  }

  private static long getClusterId(WitnessRecord record) {
    return record.getAccepted().getState().getView().getClusterId();
  }

  private void handleResponse(Address source, GroupRecoveryResponse response) {
    if (!isComplete && response.getNonce() == nonce) {
      if (response.getIsRecovered()
          && ClusterRecords.isForeign(
              getClusterId(acceptor.getRecord()), getClusterId(response.getRecord()))) {
        // Another cluster's terms can be higher, and its state would replace the running group's.
        acceptor.discardRecord();
        mergedPeers.clear();
      }
      mergedPeers.add(source);
      acceptor.promiseTerm(response.getRecord().getPromisedTerm());
      acceptor.mergeProposal(response.getRecord().getAccepted());
    }
  }
}
