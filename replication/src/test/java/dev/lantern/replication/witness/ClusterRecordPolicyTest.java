package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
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
    assertThat(isRefusedWithoutId(next)).isTrue();
  }

  /** The format was raised after the appointment, so the candidate has an entry and no id. */
  @Test
  void requiresNoIdAfterAnAppointmentWithoutOne() {
    ClusterView.Builder next = appointLeader();

    policy.assignClusterId(next.build(), next, 42);

    assertThat(isRefusedWithoutId(next)).isFalse();
  }

  private static boolean isRefusedWithoutId(ClusterView.Builder view) {
    Member store = Member.newBuilder().setNode("a-store-1").setDiskId(7).build();
    return ClusterRecords.isForeign(store, ClusterRecord.getDefaultInstance(), true, view.build());
  }

  private ClusterView.Builder appointLeader() {
    ClusterView.Builder view = initial.toBuilder();
    view.getShardsBuilder(0).setTerm(1).getLeaderBuilder().setNode("a-store-1");
    return view;
  }
}
