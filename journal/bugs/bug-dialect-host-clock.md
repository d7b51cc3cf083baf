# A dialect without the JSON document never reads the host's clock

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** A host's clock was 20 s behind. A refund was delayed by 24 s across a close, and its response was lost. The host approved it and its repetition, both settled, and `stray_refund` was raised.

**Cause.** Only `JsonCodec` sets `acquirer_time_ms`. A dialect has no `read` value for a time, so `AcquirerClock` uses the cluster's clock without a log line, and the host's age limit does not cover the request.

**Suggested fix,** not tried. Add a `read` value for the host's time, with a pattern and a zone. Refuse a `max_request_age_ms` above 0 without it.

**Test.** `IsoHostDefectTest.readsTheHostsTimeFromAResponse`, expected to fail.
