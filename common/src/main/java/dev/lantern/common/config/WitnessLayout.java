package dev.lantern.common.config;

import dev.lantern.common.runtime.Location;
import java.util.List;
import java.util.Locale;

/** The two lasting placements of the witnesses. docs/deployment.md says how to choose. */
public enum WitnessLayout {
  /** All are outside both sites, so a site that is cut off from the third location stops. */
  THIRD,
  /** One is at each location, so any one location can be lost. */
  SPREAD;

  /** Returns the location of each of the three witnesses. */
  public List<Location> getLocations() {
    return switch (this) {
      case THIRD -> List.of(Location.THIRD, Location.THIRD, Location.THIRD);
      case SPREAD -> List.of(Location.THIRD, Location.A, Location.B);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
