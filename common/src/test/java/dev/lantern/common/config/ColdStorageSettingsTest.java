package dev.lantern.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.config.ColdStorageSettings.Bucket;
import dev.lantern.common.config.ColdStorageSettings.Target;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdStorageSettingsTest {
  @Test
  void refusesOneBucketForBothSites() {
    Target bucket = createTarget("https://s3.invalid", "cold");

    assertThatThrownBy(
            () -> new ColdStorageSettings(1, bucket, createTarget("https://s3.invalid/", "cold")))
        .hasMessageContaining("different buckets");
    assertThat(new ColdStorageSettings(1, bucket, createTarget("https://s3.invalid", "other")))
        .returns(1L << 20, ColdStorageSettings::getHotWindowBytes);
  }

  @Test
  void refusesPlainHttpOutsideASandbox() {
    var settings = new ColdStorageSettings(null, null, createTarget("http://s3.invalid", "cold"));

    assertThatThrownBy(settings::requireTls).hasMessageContaining("cold_storage.b.s3.endpoint");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3.invalid", "s3://cold", "https://key:secret@s3.invalid"})
  void refusesAnEndpointThatIsNotAPlainUrl(String endpoint) {
    assertThatThrownBy(() -> createTarget(endpoint, "cold"))
        .hasMessageContaining("endpoint must be a URL")
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesATargetWithoutAKind() {
    assertThatThrownBy(() -> new Target(null, null)).hasMessageContaining("directory and s3");
  }

  private static Target createTarget(String endpoint, String bucket) {
    return new Target(null, new Bucket(URI.create(endpoint), bucket, null, Path.of("credentials")));
  }
}
