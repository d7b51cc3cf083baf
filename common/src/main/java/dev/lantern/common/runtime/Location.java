package dev.lantern.common.runtime;

import dev.lantern.common.OperationException;
import java.util.Locale;
import java.util.stream.Stream;

/** A failure domain: one of the two sites, or the third location. */
public enum Location {
  A,
  B,
  THIRD;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** Returns the spelling used in configuration, messages and output: a, b or third. */
  public String getLabel() {
    return label;
  }

  /** Returns the opposite site. */
  public Location getOtherSite() {
    return switch (this) {
      case A -> B;
      case B -> A;
      case THIRD -> throw new IllegalStateException("location=third is not a site");
    };
  }

  /** Returns the site named {@code label}, in any letter case. */
  public static Location parseSite(String label) {
    return Stream.of(A, B)
        .filter(site -> site.label.equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(() -> new OperationException("Unknown site '" + label + "': expected a or b"));
  }

  /** Returns the location named {@code label}, in any letter case. */
  public static Location parseLabel(String label) {
    for (Location location : values()) {
      if (location.label.equalsIgnoreCase(label)) {
        return location;
      }
    }
    throw new IllegalArgumentException("Unknown location '" + label + "': expected a, b or third");
  }
}
