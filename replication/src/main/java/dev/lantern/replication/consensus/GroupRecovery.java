package dev.lantern.replication.consensus;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.proto.GroupRecoveryRequest;
import dev.lantern.replication.proto.GroupRecoveryResponse;
import dev.lantern.replication.proto.WitnessRecord;
import dev.lantern.replication.proto.WitnessState;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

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
  private final GroupMembership membership;
  private final Set<Address> mergedPeers = new HashSet<>();
  private final Map<Address, GroupRecoveryResponse> responsesByPeer = new HashMap<>();
  private final long initialClusterId;

  /** The configuration that the {@link #mergedPeers} had when they responded. */
  private List<String> mergedWitnesses;

  private boolean isComplete;

  GroupRecovery(Network network, Acceptor acceptor, GroupMembership membership, long nonce) {
    this.network = network;
    this.acceptor = acceptor;
    this.nonce = nonce;
    this.initialClusterId = getClusterId(acceptor.getRecord());
    this.membership = membership;
    this.mergedWitnesses = membership.listConfiguredNames();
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
    if (!membership.canSucceed(getState())) {
      return "its configuration has the witnesses %s, and the cluster has %s; replace one witness at a time"
          .formatted(membership.listConfiguredNames(), getState().getWitnessesList());
    }
    return acceptor.getRecord().hasAccepted()
        ? "it waits for its disk"
        : "no witness has a state file; if the stores have data, see 'lantern cluster"
            + " rebuild-witnesses', and for a new cluster 'lantern init --witness'";
  }

  /** Completes the recovery if possible, and otherwise repeats the unanswered requests. */
  void advanceRecovery() {
    restartIfReconfigured();
    List<Address> missingPeers = listMissingPeers();
    boolean hasState = acceptor.getRecord().hasAccepted() && membership.canSucceed(getState());
    isComplete = missingPeers.isEmpty() && hasState && acceptor.isRecordDurable();
    GroupRecoveryRequest request = GroupRecoveryRequest.newBuilder().setNonce(nonce).build();
    // Without any state, one of the peers may yet be initialized and restarted.
    (hasState ? missingPeers : membership.listConfiguredPeers())
        .forEach(peer -> network.send(peer, request));
  }

  private void restartIfReconfigured() {
    List<String> witnesses = membership.listConfiguredNames();
    if (!witnesses.equals(mergedWitnesses)) {
      mergedWitnesses = witnesses;
      mergedPeers.clear();
    }
  }

  private WitnessState getState() {
    return acceptor.getRecord().getAccepted().getState();
  }

  private List<Address> listMissingPeers() {
    return membership.listConfiguredPeers().stream()
        .filter(peer -> !mergedPeers.contains(peer))
        .toList();
  }

  private void handleRequest(Address source, GroupRecoveryRequest request) {
    // A witness with a new name must not vote while this one still counts its predecessor.
    if (!membership.listConfiguredPeers().contains(source)) {
      return;
    }
    membership.admitPeer(source);
    network.send(
        source,
        GroupRecoveryResponse.newBuilder()
            .setNonce(request.getNonce())
            .setRecord(acceptor.getRecord())
            .setIsRecovered(isComplete)
            .setInitialClusterId(initialClusterId)
            .addAllWitnesses(membership.listConfiguredNames())
            .build());
  }

  private static long getClusterId(WitnessRecord record) {
    return record.getAccepted().getState().getView().getClusterId();
  }

  private void handleResponse(Address source, GroupRecoveryResponse response) {
    if (isComplete || response.getNonce() != nonce) {
      return;
    }
    restartIfReconfigured();
    // A peer with another configuration may still count a witness that this one has dropped.
    if (response.getWitnessesCount() > 0 && !response.getWitnessesList().equals(mergedWitnesses)) {
      return;
    }
    responsesByPeer.put(source, response);
    // Another cluster's terms can be higher, and its state would replace the group's.
    if (areOfDifferentClusters(acceptor.getRecord(), response.getRecord())) {
      long groupClusterId = findGroupClusterId(response);
      if (groupClusterId == 0) {
        if (!responsesByPeer.keySet().containsAll(membership.listConfiguredPeers())) {
          return;
        }
      } else if (groupClusterId == getClusterId(response.getRecord())) {
        acceptor.discardRecord();
        mergedPeers.clear();
      } else {
        // The request is repeated until that peer has discarded its record.
        return;
      }
    }
    mergedPeers.add(source);
    membership.admitPeer(source);
    acceptor.promiseTerm(response.getRecord().getPromisedTerm());
    acceptor.mergeProposal(response.getRecord().getAccepted());
  }

  private static boolean areOfDifferentClusters(WitnessRecord first, WitnessRecord second) {
    return ClusterRecords.isForeign(getClusterId(first), getClusterId(second))
        || wouldLowerFormat(first, second)
        || wouldLowerFormat(second, first);
  }

  /** An id is proposed only after format 3 has committed, so every later proposal has it. */
  private static boolean wouldLowerFormat(WitnessRecord record, WitnessRecord replacedRecord) {
    return getClusterId(replacedRecord) != 0
        && !ClusterFormat.isSupported(record.getAccepted().getState().getView())
        && Acceptor.isAfter(record.getAccepted(), replacedRecord.getAccepted());
  }

  /**
   * Returns the id of a peer that has recovered, or else one with which two witnesses started, or
   * else 0. Without an id, the terms decide.
   */
  private long findGroupClusterId(GroupRecoveryResponse lastResponse) {
    List<GroupRecoveryResponse> responses =
        membership.listConfiguredPeers().stream()
            .map(responsesByPeer::get)
            .filter(Objects::nonNull)
            .toList();
    List<Long> initialIds =
        Stream.concat(
                Stream.of(initialClusterId),
                responses.stream().map(GroupRecoveryResponse::getInitialClusterId))
            .toList();
    return Stream.concat(Stream.of(lastResponse), responses.stream())
        .filter(GroupRecoveryResponse::getIsRecovered)
        .map(response -> getClusterId(response.getRecord()))
        .findFirst()
        .or(() ->
            initialIds.stream().filter(id -> Collections.frequency(initialIds, id) > 1).findFirst())
        .orElse(0L);
  }
}
