package dev.lantern.common.runtime;

/** The versions of journal commands and peer messages. Release 0.1.0 states none, and is 0. */
public final class FormatVersions {
  /** The version of release 0.2.0. */
  public static final int FORMAT_2 = 2;

  /** The version of release 0.3.0. */
  public static final int FORMAT_3 = 3;

  /** The version of release 0.4.0. */
  public static final int FORMAT_4 = 4;

  /** The version of release 0.5.0. New commands and messages wait for it. */
  public static final int FORMAT_5 = 5;

  /**
   * The newest version that this release reads and writes. Behavior never depends on a comparison
   * with this value, because stored commands keep the meaning of their own version.
   */
  public static final int CURRENT = FORMAT_5;

  private FormatVersions() {}
}
