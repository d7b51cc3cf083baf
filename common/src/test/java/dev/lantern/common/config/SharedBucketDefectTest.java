package dev.lantern.common.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.config.ColdStorageSettings.Target;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class SharedBucketDefectTest {
  @Test
  @ExpectedToFail(
      value = "F110: the endpoints of the two sites are compared as text",
      withExceptions = MultipleFailuresError.class)
  void refusesOneBucketUnderTwoSpellingsOfItsEndpoint() {
    Target target = createTarget("https://s3.example.com");
    Target alias = createTarget("https://S3.example.com:443");
    assertThatThrownBy(() -> new ColdStorageSettings(null, target, target))
        .hasMessageContaining("different buckets");

    assertAll(() ->
        assertThatThrownBy(() -> new ColdStorageSettings(null, target, alias))
            .hasMessageContaining("different buckets"));
  }

  private static Target createTarget(String endpoint) {
    return new Target(
        null,
        new ColdStorageSettings.Bucket(URI.create(endpoint), "segments", null, Path.of("keys")));
  }
}
