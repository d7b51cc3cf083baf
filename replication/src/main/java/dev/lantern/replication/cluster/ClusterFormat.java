package dev.lantern.replication.cluster;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.replication.proto.ClusterViewOrBuilder;

/**
 * The version of the journal commands and peer messages that a cluster may use. During a rolling
 * upgrade the view keeps the previous version, so that replicas of both releases derive the same
 * state from the journal. Release 0.1.0 has no such field, and so reads as 0.
 */
public final class ClusterFormat {
  public static final int CURRENT = FormatVersions.CURRENT;

  private ClusterFormat() {}

  /**
   * Returns false for a view that witnesses stored before format 3. No node acts on such a view, so
   * such a cluster serves only after every node runs this release and the version has risen.
   */
  public static boolean isSupported(ClusterViewOrBuilder view) {
    return view.getFormatVersion() >= FormatVersions.FORMAT_3;
  }

  /** Returns whether every node understands the commands and messages of format 4. */
  public static boolean hasFormat4(ClusterViewOrBuilder view) {
    return view.getFormatVersion() >= FormatVersions.FORMAT_4;
  }

  /** Returns whether every node understands the commands and messages of format 5. */
  public static boolean hasFormat5(ClusterViewOrBuilder view) {
    return view.getFormatVersion() >= FormatVersions.FORMAT_5;
  }
}
