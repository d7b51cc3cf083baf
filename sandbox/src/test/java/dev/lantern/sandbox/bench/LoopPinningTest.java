package dev.lantern.sandbox.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.cluster.ClusterManifest;
import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class LoopPinningTest {
  @Test
  void expandsRangesOfCores() {
    assertThat(LoopPinning.parseCoreList("\t0-2,8,10-11")).containsExactly(0, 1, 2, 8, 10, 11);
  }

  @Test
  void pinsAWorkerThreadAndNoOther() throws Exception {
    List<Integer> cores = LoopPinning.readAllowedCores();
    ProcessEntry self =
        new ProcessEntry("a-store-1", "store", "a", ProcessHandle.current().pid(), null, null);
    try (ExecutorService worker =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("worker-1").factory())) {
      assertThat(worker.submit(LoopPinning::readAllowedCores).get()).isEqualTo(cores);

      LoopPinning.pinBusyLoops(new ClusterManifest("", "", "", Map.of(), List.of(self), List.of()));

      assertThat(worker.submit(LoopPinning::readAllowedCores).get()).hasSize(1);
      assertThat(LoopPinning.readAllowedCores()).isEqualTo(cores);
    }
  }
}
