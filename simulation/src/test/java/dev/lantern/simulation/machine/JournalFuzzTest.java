package dev.lantern.simulation.machine;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Searches for damage that recovery misreads. {@link JournalRecoveryTest} has the seeded cases. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class JournalFuzzTest {
  @FuzzTest(maxDuration = "3m")
  void recoversAnEarlierStateOrNothing(FuzzedDataProvider data) throws IOException {
    JournalRecoveryTest.checkOverwrites(
        data.consumeByte(), ByteBuffer.wrap(data.consumeRemainingAsBytes()));
  }
}
