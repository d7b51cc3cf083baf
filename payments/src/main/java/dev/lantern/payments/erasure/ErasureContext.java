package dev.lantern.payments.erasure;

import dev.lantern.common.config.ErasureSettings;
import java.util.HashMap;
import java.util.Map;

/**
 * What the shards of one store share for erasure.
 *
 * @param tablesByShard where each open replica publishes its table, for use on that shard's loop
 */
public record ErasureContext(ErasureSettings settings, Map<Integer, ErasureTable> tablesByShard) {
  /** Returns the default settings, with tables that nobody reads. */
  public static ErasureContext createDefault() {
    return new ErasureContext(ErasureSettings.DEFAULT, new HashMap<>());
  }
}
