package dev.lantern.gateway.request;

import dev.lantern.common.runtime.Location;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Adds the headers that every response of a gateway or an edge carries. */
public final class ResponseHeaders {
  private final RandomGenerator random;
  private AsciiString site;
  private long epoch;
  private AsciiString epochText = AsciiString.of("0");

  public ResponseHeaders(Location site, RandomGenerator random) {
    this.site = AsciiString.of(site.getLabel());
    this.random = random;
  }

  /** Makes later responses carry {@code knownEpoch}, unless a later epoch is already known. */
  public void updateEpoch(long knownEpoch) {
    if (knownEpoch > epoch) {
      epoch = knownEpoch;
      epochText = AsciiString.of(Long.toString(knownEpoch));
    }
  }

  /** Makes an edge's own responses name the active site, unless a later epoch is already known. */
  public void updateActiveSite(String activeSite, long knownEpoch) {
    if (knownEpoch > epoch) {
      site = AsciiString.of(activeSite);
      updateEpoch(knownEpoch);
    }
  }

  /** Returns {@code response}. One that another node served keeps that node's headers. */
  public MerchantResponse addHeaders(MerchantResponse response, @Nullable String idempotencyKey) {
    if (response.hasHeader(MerchantResponse.LANTERN_SITE)) {
      return response;
    }
    response
        .addHeader(MerchantResponse.LANTERN_SITE, site)
        .addHeader(MerchantResponse.LANTERN_EPOCH, epochText)
        .addHeader(
            MerchantResponse.REQUEST_ID, "req_" + HexFormat.of().toHexDigits(random.nextLong()));
    if (idempotencyKey != null && IdempotencyKeys.isValid(idempotencyKey)) {
      response.addHeader(MerchantResponse.IDEMPOTENCY_KEY, idempotencyKey);
    }
    return response;
  }
}
