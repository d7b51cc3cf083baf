package dev.lantern.common.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceMapTest {
  private final SequenceMap<String> map = new SequenceMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, -1_000, Long.MAX_VALUE - 1_000})
  void behavesLikeALinkedHashMap(long firstKey) {
    Random random = new Random(firstKey);
    Map<Long, String> model = new LinkedHashMap<>();
    List<Long> keys = new ArrayList<>();
    long nextKey = firstKey;

    for (int step = 0; step < 5_000; step++) {
      if (keys.isEmpty() || random.nextInt(4) == 0) {
        keys.add(nextKey);
        map.add(nextKey, "value " + step);
        model.put(nextKey, "value " + step);
        nextKey += random.nextInt(500) == 0 ? 1L << 32 : random.nextInt(1, 8);
      } else {
        long key = keys.get(random.nextInt(keys.size())) + random.nextInt(2);
        assertThat(map.get(key)).isEqualTo(model.get(key));
        assertThat(map.remove(key)).isEqualTo(model.remove(key));
      }
      assertThat(map.size()).isEqualTo(model.size());
      assertThat(List.copyOf(map.values())).isEqualTo(List.copyOf(model.values()));
    }
  }

  @Test
  void refusesAKeyThatWouldBreakTheOrder() {
    map.add(7, "first");

    assertThatIllegalArgumentException().isThrownBy(() -> map.add(7, "second"));
    assertThatIllegalArgumentException().isThrownBy(() -> map.add(6, "second"));
  }
}
