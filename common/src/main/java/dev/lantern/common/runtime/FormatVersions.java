package dev.lantern.common.runtime;

/** The versions of journal commands and peer messages. Release 0.1.0 states none, and is 0. */
public final class FormatVersions {
  /** The newest version that this release reads and writes. */
  public static final int CURRENT = 2;

  private FormatVersions() {}
}
