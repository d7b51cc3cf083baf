package dev.lantern.witness;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a witness knows about the systems around the cluster.
 *
 * @param unreachableAcquirers those that no gateway of the active site reaches; empty while that
 *     site has no working gateway
 * @param archiveAgeMs the time since an archive could restore every committed entry, or null if no
 *     archiver has reported that since the witness started
 */
public record ExternalSystems(List<String> unreachableAcquirers, @Nullable Long archiveAgeMs) {
  /** Accepts the status of a witness of release 0.1.0, which lacks both members. */
  public ExternalSystems {
    unreachableAcquirers = Objects.requireNonNullElse(unreachableAcquirers, List.of());
  }
}
