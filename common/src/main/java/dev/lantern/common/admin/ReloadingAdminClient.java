package dev.lantern.common.admin;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.security.Secrets;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configuration and the {@link AdminClient} of a command that outlives changes of the nodes'
 * addresses, the admin token and the certificate authority. Thread-safe.
 */
public final class ReloadingAdminClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingAdminClient.class);

  /** Throws if a configuration that was read again must not be used. */
  public interface Validator {
    void validateConfiguration(ClusterConfiguration configuration) throws IOException;
  }

  private final Supplier<ClusterConfiguration> configurationReader;
  private volatile ClusterConfiguration configuration;
  private volatile AdminClient client;
  private List<String> credentials;
  private boolean isFailing;

  public ReloadingAdminClient(Supplier<ClusterConfiguration> configurationReader) {
    this.configurationReader = configurationReader;
    this.configuration = configurationReader.get();
    this.credentials = readCredentials(configuration);
    this.client = new AdminClient(configuration);
  }

  public ClusterConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns a client for {@code nodes} with the credentials that were last read. */
  public AdminClient withNodes(List<NodeConfiguration> nodes) {
    return client.withNodes(nodes);
  }

  /**
   * Reads the files again. If one is invalid, as while it is being written, or {@code validator}
   * throws, the previous settings stay in use.
   */
  public synchronized void reloadFiles(Validator validator) {
    try {
      ClusterConfiguration newConfiguration = configurationReader.get();
      List<String> newCredentials = readCredentials(newConfiguration);
      validator.validateConfiguration(newConfiguration);
      if (!newCredentials.equals(credentials)) {
        // The previous client finishes its open streams, and closes when it is unreachable.
        client = new AdminClient(newConfiguration);
        credentials = newCredentials;
      }
      configuration = newConfiguration;
      isFailing = false;
    } catch (IOException | OperationException e) {
      if (!isFailing) {
        LOG.warn("Keeping the previous configuration and secrets: {}", e.getMessage());
      }
      isFailing = true;
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static List<String> readCredentials(ClusterConfiguration configuration) {
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    return List.of(secrets.readAdminToken(), secrets.readAuthorityIds().toString());
  }
}
