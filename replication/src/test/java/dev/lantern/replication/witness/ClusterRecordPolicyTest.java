package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import org.junit.jupiter.api.Test;

final class ClusterRecordPolicyTest {
  private final Topology topology = WitnessCluster.createTopology(2, 1);
  private final ClusterRecordPolicy policy =
      new ClusterRecordPolicy(topology, new ClusterHealth(topology));
  private final ClusterView initial = InitialState.createState(topology, 2).getView();

  @Test
  void requiresTheIdThatAccompaniesTheFirstAppointment() {
    ClusterView.Builder next = appointLeader();

    policy.assignClusterId(initial, next, 42);

    assertThat(next.getClusterId()).isEqualTo(42);
    assertThat(next.getRequiresClusterId()).isTrue();
  }

  /** The format was raised after the appointment, so the candidate has an entry and no id. */
  @Test
  void requiresNoIdAfterAnAppointmentWithoutOne() {
    ClusterView.Builder next = appointLeader();

    policy.assignClusterId(next.build(), next, 42);

    assertThat(next.getRequiresClusterId()).isFalse();
  }

  private ClusterView.Builder appointLeader() {
    ClusterView.Builder view = initial.toBuilder();
    view.getShardsBuilder(0).setTerm(1).getLeaderBuilder().setNode("a-store-1");
    return view;
  }
}
