package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A simulated object store for one shard, which outlives the stores that share it. */
public final class MemoryObjects {
  /** The content of an object whose reads fail as in an outage, until it is written again. */
  public static final ByteString UNREADABLE = ByteString.EMPTY;

  private final NavigableMap<String, ByteString> objectsByName = new TreeMap<>();
  private long latencyNanos = TimeUnit.MILLISECONDS.toNanos(10);
  private boolean isAvailable = true;

  /** Returns the objects themselves, which a simulation may damage. */
  public NavigableMap<String, ByteString> getObjects() {
    return objectsByName;
  }

  public void setLatencyNanos(long latencyNanos) {
    this.latencyNanos = latencyNanos;
  }

  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  boolean isAvailable() {
    return isAvailable;
  }
}
