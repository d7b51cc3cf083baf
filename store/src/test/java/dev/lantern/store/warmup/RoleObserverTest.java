package dev.lantern.store.warmup;

import static dev.lantern.replication.proto.ReplicaRole.REPLICA_ROLE_FOLLOWER;
import static dev.lantern.replication.proto.ReplicaRole.REPLICA_ROLE_LEADER;
import static dev.lantern.store.warmup.RoleObserver.WARM_ENTRY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoleObserverTest {
  private final RoleObserver observer = new RoleObserver();

  @Test
  void aStoreThatIsDeposedUnderLoadNeedsNoWarmUp() {
    assertThat(observeReplica(REPLICA_ROLE_LEADER, 1)).isFalse();
    assertThat(observeReplica(REPLICA_ROLE_LEADER, 1 + WARM_ENTRY_COUNT)).isFalse();
    assertThat(observeReplica(REPLICA_ROLE_FOLLOWER, 2 + WARM_ENTRY_COUNT)).isTrue();

    assertThat(observer.isWarm()).isTrue();
  }

  @Test
  void storedAndFollowedEntriesDoNotWarmALeadersCode() {
    observeReplica(REPLICA_ROLE_LEADER, WARM_ENTRY_COUNT);
    observeReplica(REPLICA_ROLE_FOLLOWER, 3 * WARM_ENTRY_COUNT);

    assertThat(observer.isWarm()).isFalse();
  }

  private boolean observeReplica(ReplicaRole role, long commitIndex) {
    return observer.observeReplicas(
        List.of(ReplicaReport.newBuilder().setRole(role).setCommitIndex(commitIndex).build()));
  }
}
