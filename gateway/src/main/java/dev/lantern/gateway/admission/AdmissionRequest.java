package dev.lantern.gateway.admission;

import dev.lantern.gateway.request.RefusalReason;

/** A request that asks for admission. It receives exactly one call, at once or after a wait. */
public interface AdmissionRequest {
  /** A started request's share of the loop's and the shard's capacity. */
  interface Permit {
    /** Reports that the request's intent committed, which frees its slot at the shard. */
    void recordIntent();

    /** Reports that the request has been answered. Called exactly once. */
    void release();
  }

  int getMerchantNumber();

  int getSizeBytes();

  void start(Permit permit);

  void refuse(RefusalReason reason);
}
