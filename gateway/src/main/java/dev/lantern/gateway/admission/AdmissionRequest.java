package dev.lantern.gateway.admission;

/** A request that asks for admission. It receives exactly one call, at once or after a wait. */
public interface AdmissionRequest {
  /** Why a request was not started. */
  enum Refusal {
    /** The merchant is among the heaviest during an overload. */
    MERCHANT_EXCESS,
    /** The loop is at a hard limit, or even the smallest merchants exceed the capacity. */
    OVERLOADED,
    /** The request waited for a shard that commits nothing, or the gateway lost its lease. */
    UNAVAILABLE;

    /** Below this many requests a second, a refusal no longer singles out a merchant. */
    private static final double MIN_EXCESS_RATE = 2;

    static Refusal ofOverload(double merchantRate) {
      return merchantRate > MIN_EXCESS_RATE ? MERCHANT_EXCESS : OVERLOADED;
    }
  }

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

  void refuse(Refusal refusal);
}
