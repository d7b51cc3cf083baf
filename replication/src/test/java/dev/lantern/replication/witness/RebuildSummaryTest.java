package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.proto.RebuildPhase;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.proto.ReplicaReport;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RebuildSummaryTest {
  private static final RebuildProgress COPYING =
      RebuildProgress.newBuilder()
          .setPhase(RebuildPhase.REBUILD_PHASE_COPYING)
          .setCopiedBytes(1L << 30)
          .setTotalBytes(3L << 30)
          .setRemainingSeconds(600)
          .build();
  private static final RebuildProgress WAITING =
      RebuildProgress.newBuilder().setPhase(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE).build();

  @Test
  void estimatesTheTimeOfTheSlowestReplica() {
    assertThat(
            summarizeRebuilds(COPYING, COPYING.toBuilder().setRemainingSeconds(5).build())
                .description())
        .isEqualTo(
            "rebuilding replicas: 2 copying, 2,048 of 6,144 MiB copied, about 10 min left in this phase");
  }

  @Test
  void estimatesNoTimeWhileAReplicaWaits() {
    RebuildSummary summary = summarizeRebuilds(COPYING, WAITING);

    assertThat(summary.remainingSeconds()).isNull();
    assertThat(summary.description()).contains("1 waiting for space").doesNotContain("left");
    assertThat(summary.lacksSpace()).isFalse();
    assertThat(summarizeRebuilds(WAITING).lacksSpace()).isTrue();
  }

  @Test
  void omitsAStoreThatRebuildsNothing() {
    assertThat(RebuildSummary.summarizeReplicas(List.of(ReplicaReport.getDefaultInstance())))
        .isNull();
  }

  private static RebuildSummary summarizeRebuilds(RebuildProgress... rebuilds) {
    return Objects.requireNonNull(
        RebuildSummary.summarizeReplicas(
            Stream.of(rebuilds)
                .map(r -> ReplicaReport.newBuilder().setRebuild(r).build())
                .toList()));
  }
}
