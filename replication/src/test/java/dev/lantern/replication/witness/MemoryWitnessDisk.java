package dev.lantern.replication.witness;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.consensus.WitnessDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** A witness file that outlives its process. A write that a kill interrupts is lost. */
final class MemoryWitnessDisk {
  private final List<ByteString> versions = new ArrayList<>();
  private long minWriteNanos;
  private long maxWriteNanos = TimeUnit.MILLISECONDS.toNanos(5);

  void setContent(ByteString content) {
    versions.add(content);
  }

  ByteString getContent() {
    return versions.getLast();
  }

  void setMaxWriteMillis(long millis) {
    setWriteMillis(0, millis);
  }

  void setWriteMillis(long minMillis, long maxMillis) {
    minWriteNanos = TimeUnit.MILLISECONDS.toNanos(minMillis);
    maxWriteNanos = TimeUnit.MILLISECONDS.toNanos(maxMillis);
  }

  void erase() {
    versions.clear();
  }

  void rollBack(RandomGenerator random) {
    versions.subList(random.nextInt(versions.size() + 1), versions.size()).clear();
  }

  void flipBit(RandomGenerator random) {
    if (!versions.isEmpty()) {
      byte[] bytes = versions.getLast().toByteArray();
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      versions.add(ByteString.copyFrom(bytes));
    }
  }

  WitnessDisk openFor(Scheduler process) {
    return new WitnessDisk() {
      @Override
      public Optional<ByteString> readContent() {
        return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast());
      }

      @Override
      public void writeContent(ByteString content, Runnable onDurable) {
        process.schedule(
            process.getRandom().nextLong(minWriteNanos, maxWriteNanos),
            () -> {
              versions.add(content);
              onDurable.run();
            });
      }
    };
  }
}
