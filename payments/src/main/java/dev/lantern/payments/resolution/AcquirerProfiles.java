package dev.lantern.payments.resolution;

import dev.lantern.common.config.AcquirerProfile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The configured acquirers, in the order of the configuration file. */
public record AcquirerProfiles(List<AcquirerProfile> profiles) {
  /** Stored operations can name an acquirer that this process's configuration lacks. */
  public boolean isConfigured(String acquirer) {
    return findProfile(acquirer) != null;
  }

  /** Returns the profile of {@code acquirer}, which must be configured. */
  public AcquirerProfile getProfile(String acquirer) {
    AcquirerProfile profile = findProfile(acquirer);
    if (profile == null) {
      throw new IllegalArgumentException("acquirer=" + acquirer + " is not in the configuration");
    }
    return profile;
  }

  private @Nullable AcquirerProfile findProfile(String acquirer) {
    for (AcquirerProfile profile : profiles) {
      if (profile.name().equals(acquirer)) {
        return profile;
      }
    }
    return null;
  }

  public boolean isHostCapture(String acquirer) {
    return isConfigured(acquirer)
        && getProfile(acquirer).settlement().captureKind() == AcquirerProfile.CaptureKind.HOST;
  }

  public boolean hasSeparateCaptures() {
    return profiles.stream().anyMatch(profile -> profile.settlement().capturesSalesSeparately());
  }
}
