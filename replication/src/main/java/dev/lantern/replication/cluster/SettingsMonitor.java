package dev.lantern.replication.cluster;

import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeSettings;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks this node's settings against each view, and adds both to its reports. */
public final class SettingsMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsMonitor.class);

  /** Unchanged settings are repeated, for a witness that restarted or missed them. */
  private static final int REPORTS_PER_REPETITION = 10;

  private final Role role;
  private Supplier<NodeSettings> source = NodeSettings::getDefaultInstance;
  private NodeSettings local = NodeSettings.getDefaultInstance();
  private ClusterSettings cluster = ClusterSettings.getDefaultInstance();
  private String conflict = "";
  private int reportCount;

  SettingsMonitor(Role role) {
    this.role = role;
  }

  /** A source that returns the default instance turns the check off. */
  public void setSource(Supplier<NodeSettings> settingsSource) {
    source = settingsSource;
    local = source.get();
  }

  public boolean hasConflict() {
    return !conflict.isEmpty();
  }

  void updateCluster(ClusterSettings settings) {
    if (!settings.equals(cluster)) {
      cluster = settings;
      checkSettings();
    }
  }

  void completeReport(NodeReport.Builder report) {
    NodeSettings current = source.get();
    if (!current.equals(local)) {
      local = current;
      reportCount = 0;
      checkSettings();
    }
    if (isEnabled() && reportCount++ % REPORTS_PER_REPETITION == 0) {
      report.setSettings(local);
    }
    report.setSettingsConflict(conflict);
  }

  private boolean isEnabled() {
    return !local.equals(NodeSettings.getDefaultInstance());
  }

  private void checkSettings() {
    String previous = conflict;
    conflict = isEnabled() ? SettingsRules.findConflict(role, local, cluster).orElse("") : "";
    if (conflict.equals(previous)) {
      return;
    }
    if (hasConflict()) {
      LOG.error("This node does not serve: it {}", conflict);
    } else {
      LOG.info("This node's settings agree with the cluster's again");
    }
  }
}
