# A relay that keeps stalling keeps getting payments

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** One of two relays stalled for 1.8 s in every 2.4 s. 36 of 2,065 payments failed without a charge, although `lantern status` showed the relay as slow. Stalls of up to 1.2 s failed none.

**Cause.** By reading, `RelaySession.acceptsPayment` considers only the latest status. A call that reaches the relay around a stall finds its lease expired and is `NOT_SENT`, which is final because the intent names the relay.

**Suggested fix,** not tried. Avoid a relay for a doubling time after repeated stalls, as `SessionSelector` avoids gateways. Let a call wait within its deadline while the relay renews its lease.

**Test.** `SettlementDefectTest.avoidsARelayThatKeepsStalling`, expected to fail.
