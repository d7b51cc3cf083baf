package dev.lantern.simulation.check;

/** A safety or liveness property does not hold in a simulated run. */
public final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String invariant;

  public InvariantViolation(String invariant, String details) {
    super(invariant + ": " + details);
    this.invariant = invariant;
  }

  public String getInvariant() {
    return invariant;
  }
}
