package dev.lantern.payments.erasure;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.RecordErrorListener;
import java.util.HashMap;
import java.util.Map;

/**
 * What the shards of one store share for erasure and expiry.
 *
 * @param tablesByShard where each open replica publishes its table, for use on that shard's loop
 * @param recordErrors receives the references that the state names, and that have no record
 */
public record ErasureContext(
    ErasureSettings settings,
    Map<Integer, ErasureTable> tablesByShard,
    RecordErrorListener recordErrors) {
  /** Creates a context in which a missing record is fatal. */
  public ErasureContext(ErasureSettings settings, Map<Integer, ErasureTable> tablesByShard) {
    this(settings, tablesByShard, RecordErrorListener.FATAL);
  }

  /** Returns the default settings, with tables that nobody reads. */
  public static ErasureContext createDefault() {
    return new ErasureContext(ErasureSettings.DEFAULT, new HashMap<>());
  }
}
