package dev.lantern.store.cold;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.ColdStorageSettings.Bucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Keeps objects in a bucket of an S3-compatible service. It uses only the configured endpoint,
 * region and credentials: no profile, proxy variable or instance metadata.
 */
final class S3ObjectStore implements ObjectStore {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

  private final Bucket bucket;
  private final String keyPrefix;
  private final S3Client client;

  S3ObjectStore(Bucket bucket, String keyPrefix) {
    this.bucket = bucket;
    this.keyPrefix = keyPrefix;
    var _ = readCredentials(bucket.credentialsFile());
    this.client =
        S3Client.builder()
            .endpointOverride(bucket.endpoint())
            .region(Region.of(bucket.getRegion()))
            // Reading the file for each call lets an operator rotate the key without a restart.
            .credentialsProvider(() -> readCredentials(bucket.credentialsFile()))
            // The automatic mode, which a variable can select, would query instance metadata.
            .defaultsMode(DefaultsMode.STANDARD)
            .dualstackEnabled(false)
            .fipsEnabled(false)
            .forcePathStyle(true)
            // Not every service supports these, and each object is verified against its digest.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .overrideConfiguration(override ->
                override
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(SOCKET_TIMEOUT)
                    .socketTimeout(SOCKET_TIMEOUT)
                    .proxyConfiguration(
                        ProxyConfiguration.builder()
                            .useSystemPropertyValues(false)
                            .useEnvironmentVariablesValues(false)
                            .build()))
            .build();
  }

  @Override
  public String getLocation() {
    return bucket.getLocation() + "/" + keyPrefix;
  }

  @Override
  public Optional<byte[]> readObject(String key) throws IOException {
    return callService(() -> {
      try {
        return Optional.of(
            client
                .getObjectAsBytes(request -> request.bucket(bucket.bucket()).key(keyPrefix + key))
                .asByteArrayUnsafe());
      } catch (NoSuchKeyException _) {
        return Optional.empty();
      }
    });
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    return callService(() ->
        client
            .listObjectsV2Paginator(
                request -> request.bucket(bucket.bucket()).prefix(keyPrefix + prefix))
            .contents()
            .stream()
            .map(object -> object.key().substring(keyPrefix.length()))
            .toList());
  }

  @Override
  public void writeObject(String key, byte[] content) throws IOException {
    callService(() ->
        client.putObject(
            request -> request.bucket(bucket.bucket()).key(keyPrefix + key),
            RequestBody.fromBytes(content)));
  }

  @Override
  public void deleteObject(String key) throws IOException {
    callService(
        () -> client.deleteObject(request -> request.bucket(bucket.bucket()).key(keyPrefix + key)));
  }

  @Override
  public void close() {
    client.close();
  }

  private static <T> T callService(Supplier<T> call) throws IOException {
    try {
      return call.get();
    } catch (SdkException | OperationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static AwsCredentials readCredentials(Path file) {
    List<String> words;
    try {
      words = List.of(Files.readString(file).strip().split("\\s+", -1));
    } catch (IOException e) {
      throw new OperationException("Cannot read credentials_file=" + file, e);
    }
    if (words.size() != 2) {
      throw new OperationException(
          "credentials_file=%s must have two lines: the access key id, and the secret key"
              .formatted(file));
    }
    return AwsBasicCredentials.create(words.getFirst(), words.getLast());
  }
}
