package dev.lantern.sandbox.cluster;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.Json;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.acquirer.AcquirerLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The files of a sandbox cluster. */
public record ClusterDirectory(Path root) {
  /** Beside the configuration file of any cluster whose ledger began as a generated one. */
  public static final String LEDGER_PLAN_FILE_NAME = "generated-ledger.json";

  public Path getManifestFile() {
    return root.resolve("cluster.json");
  }

  public Path getConfigurationFile() {
    return root.resolve(ConfigurationFile.SANDBOX_FILE_NAME);
  }

  public Path getMerchantsFile() {
    return root.resolve("merchants.jsonl");
  }

  public Path getSecretsDirectory() {
    return root.resolve("secrets");
  }

  public Path getDataDirectory(String node) {
    return root.resolve("data").resolve(node);
  }

  /** Returns the directory of the simulators' own records. */
  public Path getAcquirerDirectory() {
    return root.resolve(AcquirerLog.DIRECTORY_NAME);
  }

  public Path getLogDirectory() {
    return root.resolve("logs");
  }

  public Path getLogFile(String process) {
    return getLogDirectory().resolve(process + ".log");
  }

  /** Returns the directory of the launcher's own state and the stand-ins' inputs. */
  Path getRunDirectory() {
    return root.resolve("run");
  }

  /** Returns the configuration that the nodes of {@code site} use with direct links. */
  Path getDirectConfigurationFile(Location site) {
    return getRunDirectory().resolve("direct-" + site.getLabel() + ".yaml");
  }

  Path getSettingsFile() {
    return getRunDirectory().resolve("settings.json");
  }

  Path getPidFile(String process) {
    return getRunDirectory().resolve(process + ".pid");
  }

  Path getStandInFile(String standIn) {
    return getRunDirectory().resolve(standIn + ".json");
  }

  /** An action on the directory's files. */
  interface FileAction {
    void run() throws IOException;
  }

  /** Runs {@code action} while no other thread or process holds the lock {@code lockName}. */
  void runLocked(String lockName, FileAction action) {
    synchronized (ClusterDirectory.class) {
      try (FileChannel lockFile =
          FileChannel.open(
              getRunDirectory().resolve(lockName + ".lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE)) {
        lockFile.lock();
        action.run();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static void writeJson(Path file, Object content) {
    try {
      byte[] bytes = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(content);
      DurableFiles.replaceFile(file, bytes, "rw-r--r--");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
