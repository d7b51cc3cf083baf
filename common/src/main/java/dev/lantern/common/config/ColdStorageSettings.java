package dev.lantern.common.config;

import static dev.lantern.common.config.ConfigurationChecks.require;
import static dev.lantern.common.config.ConfigurationChecks.requirePresent;

import dev.lantern.common.runtime.Location;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code cold_storage} section.
 *
 * @param hotWindowMib how much of the sealed segments each store keeps on its own disk
 * @param a where the stores of site a keep the rest; by default each uses its data directory
 * @param b the same for site b
 */
public record ColdStorageSettings(
    @Nullable Integer hotWindowMib, @Nullable Target a, @Nullable Target b) {
  public static final ColdStorageSettings DEFAULT = new ColdStorageSettings(null, null, null);

  /** About 13 months at 1 million payments a day. */
  private static final int DEFAULT_HOT_WINDOW_MIB = 64 << 10;

  /** A directory or a bucket. */
  public record Target(@Nullable Path directory, @Nullable Bucket s3) {
    public Target {
      require((directory == null) != (s3 == null), "exactly one of directory and s3 is required");
    }
  }

  /**
   * A bucket of an S3-compatible service.
   *
   * @param credentialsFile has the access key id and the secret key, each on its own line
   */
  public record Bucket(URI endpoint, String bucket, @Nullable String region, Path credentialsFile) {
    public Bucket {
      requirePresent("endpoint", endpoint);
      requirePresent("bucket", bucket);
      requirePresent("credentials_file", credentialsFile);
      require(
          Set.of("http", "https").contains(String.valueOf(endpoint.getScheme()))
              && endpoint.getHost() != null
              && endpoint.getUserInfo() == null,
          "endpoint must be a URL without credentials, such as https://s3.example.com");
      require(
          bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]"),
          "bucket must be 3 to 63 lowercase letters, digits, dots and hyphens, got '%s'"
              .formatted(bucket));
      require(region == null || !region.isBlank(), "region must not be empty");
    }

    public String getRegion() {
      return Objects.requireNonNullElse(region, "us-east-1");
    }

    /** Returns the URL of the bucket. */
    public String getLocation() {
      return endpoint.toString().replaceFirst("/$", "") + "/" + bucket;
    }
  }

  public ColdStorageSettings {
    require(
        hotWindowMib == null || hotWindowMib >= 0,
        "hot_window_mib must not be negative, got " + hotWindowMib);
    require(
        findBucket(a).isEmpty()
            || !findBucket(a)
                .map(Bucket::getLocation)
                .equals(findBucket(b).map(Bucket::getLocation)),
        "a and b must have different buckets: one bucket would hold the only copies");
  }

  public long getHotWindowBytes() {
    return (long) Objects.requireNonNullElse(hotWindowMib, DEFAULT_HOT_WINDOW_MIB) << 20;
  }

  public Optional<Target> findTarget(Location site) {
    return Optional.ofNullable(site == Location.A ? a : b);
  }

  /** Refuses to send payment records without TLS. */
  void requireTls() {
    for (Location site : Set.of(Location.A, Location.B)) {
      require(
          findTarget(site).map(Target::s3).stream()
              .allMatch(bucket -> "https".equals(bucket.endpoint().getScheme())),
          "cold_storage.%s.s3.endpoint must use https unless sandbox is true"
              .formatted(site.getLabel()));
    }
  }

  private static Optional<Bucket> findBucket(@Nullable Target target) {
    return Optional.ofNullable(target).map(Target::s3);
  }
}
