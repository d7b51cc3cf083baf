package dev.lantern.payments.operation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyEncodingsTest {
  private static final int SHARD_COUNT = 128;
  private static final String TEXT = "r\u00e9f-1";

  @Test
  void findsEachEncodingOnlyInItsOwnShard() {
    assertThat(
            IntStream.rangeClosed(1, SHARD_COUNT)
                .boxed()
                .flatMap(shard ->
                    KeyEncodings.findEncodingInShard(TEXT, 1, shard, SHARD_COUNT).stream()))
        .containsExactlyInAnyOrder(
            ByteString.copyFromUtf8(TEXT), ByteString.copyFrom(TEXT, ISO_8859_1));
  }
}
