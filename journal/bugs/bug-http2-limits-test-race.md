# `Http2LimitsTest` failed now and then

**Found by** a model-run `bin/test` on an overloaded machine.

**How it showed.** `keepsTheConnectionHoweverManyStreamsItRefusesForLackOfBuffers` read `STREAM_CLOSED` where it expected `REFUSED_STREAM`.

**Cause.** The test. The request that ends its setup is refused at its headers. If the server reads that request's body only after it has sent the refusal, it resets the
closed stream again, as RFC 9113 permits.

**Fix.** The test skips exactly that frame. It now also requires the stream id of every refusal. Its workload is unchanged.

**Cost.** None.
