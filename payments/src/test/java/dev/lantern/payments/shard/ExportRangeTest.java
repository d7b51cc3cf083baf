package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportRangeTest {
  private final SimulatedShards shards = new SimulatedShards(1);

  @Test
  void exportsExactlyThePaymentsOfEachPeriodAcrossAGapAndPendingPayments() {
    for (int index = 0; index < 24; index++) {
      if (index == 12) {
        shards.recoveryId++;
        shards.changeLeaders("a-store", true);
        shards.runForSeconds(1);
      }
      var _ = shards.startOperation(SimulatedShards.createSale("key-" + index, 100));
      shards.runForSeconds(index % 3 == 0 ? 0 : 0.07);
    }
    List<Operation> all = exportPeriod(0, 0);
    assertThat(all).hasSizeGreaterThan(20).anyMatch(sale -> !sale.hasDecision());
    assertThat(all.getLast().getReference() - all.getFirst().getReference())
        .isGreaterThan(1L << 31);

    // Each call takes simulated time, so the pending payments become final meanwhile.
    for (Operation boundary : all.reversed()) {
      long timeMs = boundary.getCreatedAtMs();
      for (long[] period : new long[][] {{timeMs, 0}, {timeMs + 1, timeMs + 300}, {0, timeMs}}) {
        long endMs = period[1] == 0 ? Long.MAX_VALUE : period[1];
        assertThat(exportPeriod(period[0], period[1]))
            .map(Operation::getReference)
            .filteredOn(reference -> all.stream().anyMatch(it -> it.getReference() == reference))
            .containsExactlyInAnyOrderElementsOf(
                all.stream()
                    .filter(it -> it.getCreatedAtMs() >= period[0] && it.getCreatedAtMs() < endMs)
                    .map(Operation::getReference)
                    .toList());
      }
    }
  }

  private List<Operation> exportPeriod(long fromMs, long toMs) {
    ExportPage page =
        shards.callLeader(
            1,
            ExportOperations.newBuilder().setFromTimeMs(fromMs).setToTimeMs(toMs).build(),
            ExportPage.getDefaultInstance());
    assertThat(page.getNextSequence()).isEqualTo(page.getEndSequence());
    List<Operation> operations = new ArrayList<>();
    page.getOperationsList()
        .forEach(record -> operations.add(Records.parseOperation(record.toByteArray())));
    return operations;
  }
}
