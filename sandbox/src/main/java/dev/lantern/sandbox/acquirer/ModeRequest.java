package dev.lantern.sandbox.acquirer;

import java.util.List;

/**
 * A command of the simulators' control API.
 *
 * @param acquirer a name, or {@code all}
 * @param minMs with {@code maxMs}, the latency range of the mode {@code slow}
 * @param calls the call kinds that {@code reject} or {@code server-error} affects; empty for all
 * @param percent the share of calls that those modes or {@code partial-approval} affect
 * @param isPermanent whether the share is chosen by item, so that a repeated call fails again
 */
public record ModeRequest(
    String acquirer,
    String mode,
    int minMs,
    int maxMs,
    List<String> calls,
    double percent,
    boolean isPermanent) {

  /** Creates a request for a mode that affects every call. */
  public ModeRequest(String acquirer, String mode, int minMs, int maxMs) {
    this(acquirer, mode, minMs, maxMs, List.of(), 100, false);
  }
}
