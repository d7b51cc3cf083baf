# Code review

Three model-run reviews, each by a model that wrote none of the code that it read. No person has reviewed it.

## First review

It read the payment shard, client, resolution and settlement, the gateway's request path and
webhooks, the acquirer connectors, shard replication, the journal, the lease and the storage engine.

It found no path that charges a key twice or loses a committed approval. The serious findings share
one cause: an exception on an event loop halts the process, and stored input repeats it on each
successor. Request handlers are guarded against that; background work on stored data was not.

### Fixed

Each test fails with its fix reverted.

| Severity | Finding | Fix | Test |
| --- | --- | --- | --- |
| Critical | One merchant could halt every gateway. `URI.toASCIIString` normalizes to NFC, which turns U+1FEF into a backtick and breaks `%4A` before U+0301. Such a webhook URL passed validation and threw at its first event, then at each gateway that took over the shard. | Validate the ASCII form. The client never throws for a URL. | `WebhookClientTest` |
| High | A cancellation, an expiry or an in-doubt operation at an acquirer that the store's configuration lacks halted each leader of the shard in turn. | Refuse new intents, keep the work, log an error. | `ResolutionTest` |
| High | Unread responses were limited only when a request arrived. Thousands of open list requests could each add megabytes. | Above the limit, a response over 64 KiB becomes a retryable 503. | `MerchantListenerTest` |
| High | A short request that names a stored card holds up to 100 KB of its metadata, which admission control did not count. | Count details above 4 KiB. | `RequestDispatcherTest` |
| High | Refunds and captures at a draining acquirer counted as full acquirers, so the rate limit fell on every tick. With 100 such refunds a second, 990 of 2,500 payments were served on an idle gateway. Host-capture acquirers drain every day. | Only a payment without an acquirer signals overload. | `RequestDispatcherTest` |
| Medium | An empty `amount` refunded or captured the whole payment. | 400 `parameter_invalid_empty` | `RequestDispatcherTest` |
| Medium | An ISO approval with transaction id 0 was adopted. Canceling it would queue a void by reference, which halts the leader. The JSON codec already refused it. | The result is unknown. | `IsoCodecTest` |
| Low | `ACCEPTED` ended a void although it can hide `TOO_EARLY`, at an acquirer with a minimum age, blocking reversals and no report. | Watch that void. | `ResolutionTest` |

Written twice and now shared: the order and bounds of a listing, the confirmed read, the SHA-256
factory. Three unused methods are gone. A duplicate detector found four identical
runs, which are method signatures or test code; its other matches are by shape only.

### Changed tests

| Change | Verdict |
| --- | --- |
| The model acquirer never hid `TOO_EARLY` | Too lenient: the sandbox's simulator can hide it, and the product had the gap above. Reverted. The suite's 3,000 random schedules do not reach the gap, so it has a directed test. |
| The protocol checker forgot an acknowledgement whenever a replica was opened | Too lenient: every restart opens it, so a second crash went unchecked. A log that came back empty was also excused. Now only an erasure or injected damage releases a replica. The 3,000 schedules pass and the seven planted bugs are still found. |
| Fault tests wait for ready gateways, and for 3 s between faults | Accepted. No limit changed, and both waits establish the single fault that the limit is stated for. Overlapping faults are left to the soak and the simulator. The latency limit covers payments submitted after a fault is in force, and not those already in flight. |

### Assumptions checked

- RocksDB: with `atomic_flush`, a flush covers all column families or none and never splits a write
  batch (its wiki, "Atomic flush"). A checkpoint is one batch without a write-ahead log, so it needs both.
- Netty: some versions of `IpSubnetFilterRule` also match an IPv6 address whose prefix bits are all
  set, which would make `2000::/3` admit private addresses. Tests with `fd00::1` and `fe80::1` show that
  the policy refuses both with the version in use.

## Second review

It started with what the first had left unfixed, and then read the witness's consensus and policies,
backup and restore, the admin routes, the transport, and the sandbox's launcher and checker. It found
no path that charges a key twice or loses a committed approval. Its new findings are all in
operators' procedures: a restore, a backup's verification and a change of configuration.

### Fixed

Tests marked * were also run with the fix reverted, and failed. That check exposed one test that
passed either way (`WebhookDeliveryTest`), which was corrected.

| Severity | Finding | Fix | Test |
| --- | --- | --- | --- |
| High | A restore or an adoption can lose a merchant's creation while the payment shards keep its payments. The next new merchant got the same id, and with it those payments. | Each term of the system shard under a recovery hold skips 500,000 merchant numbers. | `SystemShardTest`* |
| High | A leader with a slow clock had its payments declined as stale. One more than seven days ahead expired every uncaptured authorization. | Nodes use the time on which two locations agree (below). | `WrongClockTest`*, `ClockQuorumTest`* |
| High | Backup verification and restore accepted an archive whose newest entries were missing, or whose snapshot and journal came from different histories. | Compare with the last synchronized index and the snapshot's term. | `ShardArchiveTest`* |
| High | Removing a store in use from the configuration halted a witness only once it led, so a rolling restart could take all three. The security guide advised that edit. | The first restarted witness stops at once and names the store. | `OperatorCommandsTest`* |
| Medium | Gateways kept webhook endpoints that the system shard had lost, and missed new ones. | Drop the copy under a recovery hold. | `WebhookDeliveryTest`* |
| Medium | Every node held the admin token. | Nodes hold its SHA-256 hash. The console relays the caller's token. | `AdminServerTest` |
| Medium | The admin port accepted any number of connections, which could use up a node's file descriptors. | At most 512. | `AdminServerTest`* |
| Low | `rebuild-witnesses` left no audit record. | It writes one, with `--reason`. | `OperatorCommandsIT` |
| Low | A retry was refused for good if its card expired while the first attempt was being committed. | A retryable 503 in the first minute after expiry. | `RequestDispatcherTest`* |
| Low | A space-padded ISO approval code closed the connection. Reversals lacked fields 4 and 7. | Keep the padding. Send fields 3, 4, 7 and 49. | `IsoCodecTest` |
| Low | The configuration accepted two acquirer contracts that nothing tests: no report with host capture, or with reversal by transaction id. | Refuse both. | `ConfigurationFileTest` |
| Low | The checker compared an attempt's amount with the ledger, but not its currency. | Compare both. | `VerifierTest` |
| Low | A failed file replacement left its temporary file. | Delete it. | `DurableFilesTest`* |

The Node SDK's own verifier now checks a webhook signature (`examples/node/webhooks.js`). The
checksum, the directory sync, SHA-256 and the parser of merchant ids were each written twice and are
now shared.

Two other sources of time were rejected. The witnesses' clocks alone are one location, so one bad
time server there would mislead everyone. An offset in the committed view arrives late, and the
journal's time, which never goes back, would already have jumped. Deferring the expired card's check
to the shard was rejected too: a lookup cannot see an intent that is still on its way.

### Changed tests

| Change | Verdict |
| --- | --- |
| The transport's handshake test, rewritten when first probes were slowed to one a second | Less strict. It no longer reached the limit of open probes, at which the oldest is spared. `abandonsAllButTheOldestProbeOfAPeerThatFroze`* restores that. |
| Tests that set one node's clock, which the cluster now corrects | They would have passed without testing anything. They now set every clock, as do half of the simulator's clock faults. |
| The audit's 30 s check ends each interval 2.5 s before the next fault | Slightly looser, and accepted. A payment in flight when a fault starts fails because of that fault, and 2.5 s is the longest normal payment. Those 2.5 s now count for no interval, so a refusal there goes unseen, and a recovery that the next fault follows within 33.5 s cannot fail the check (31 s before). The limit and the safety checks are unchanged, and a new planted violation covers the boundary. Excusing only the responses that arrived after the fault began would be exact. |
| The adoption test reads the epoch in process, after a 34 s outage on an overloaded machine | Accepted. The assertion, the wait before it and the 30 s limit are unchanged. The epoch is read one JVM start earlier, and that time was the test's own. |
| The journal's recovery property no longer requires a damaged log to start at or below its commit index | Loosened by this review, and restored with the fix under "Fixed afterwards". |

The product and test changes that others landed during this review were read too, except the audit's
JavaScript, which was skimmed. None had a safety bug, and only the audit's check above was loosened.
They include a new HTTP/2 layer for the acquirers, which got a fuzzer, a map that halts the node on
a key out of order (each of its users has increasing keys), and reconciliation by digest.

`Election.copyTrimmedEntries` is safe by reading. A sealed log that ends in the best log's last term is a
prefix of it, so copying from it replaces nothing that copying from the best log would keep. Adoption
still requires the best log's last position, and each log is tried once.

### Fuzzing

Only form decoding had a fuzzer. Each run took three minutes on one core of a virtual machine.

| Input | Runs | Findings |
| --- | --- | --- |
| Form and JSON bodies | 3,581,410 | None |
| ISO 8583 responses | 8,536,860 | None |
| HTTP/2 frames from an acquirer | 1,527,808 | None |
| The peer preamble and frames | 3,028,646 | None |
| Overwritten journal segments | 483,777 | One, after 318,145 runs of an earlier attempt: see "Fixed afterwards" |

### Assumptions checked

- RocksDB: a database above 256 MiB is opened without reading it all. In 5,000 trials that each
  flipped one bit of a table, the manifest or `CURRENT`, the open or the read failed, or every answer
  was that of one checkpoint (`DatabaseDamageTest`). So damage is found late, but before it is used.
- Netty: with leak detection on every buffer, the demo's 7,901 requests through a takeover logged no
  leak, nor did the tests of the listener, the transport and the two HTTP clients. The limits on
  queued control frames, empty frames, continuations and resets were read from the bytecode of
  4.2.21, whose sources were not available.
- Stripe SDKs, from the sources of Node 23.4.0 and Java 31.1.0: both obey `Stripe-Should-Retry`.
  Node ignores `Retry-After`. Java retries no I/O error but a failed connect and a socket timeout.
  [The API guide](../docs/api.md) agrees with them.
- ISO 8583: compared with two acquirers' public host specifications, not with the standard.
- Key revocation, isolation of merchants, secrecy of card numbers, refusal to start without TLS or
  keys, peer certificates and request limits each have a test. One for a peer without any
  certificate was added.

### Fixed afterwards

The review left these open. Other models fixed them. The test marked * was also run without its fix, and failed.

| Severity | Finding | Fix | Test |
| --- | --- | --- | --- |
| Medium | The merchant and peer ports had no limit on connections for each client. | At most 1,024 unauthenticated peer connections from one address. A gateway sees only its load balancer, so the limit of 4,000 for a merchant's address is in the global one. | `PeerAcceptorTest`, `GlobalLoadBalancerIT` |
| Medium | A request or response that did not parse halted its receiver. | It counts as lost. | `MalformedRpcTest` |
| Medium | Nothing read cold data in the background, so two replicas could be damaged before either was noticed. | [A scrub](storage-engine.md#scrub). | |
| Low | If damage erased a journal's last frame, and that was a truncation which had already freed a segment, the recovered log started at an uncommitted entry. | A segment is kept until the truncation is behind the first frame of a later segment, whose loss recovery detects. The open segment ends early if that frees space. The recovery property is strict again. | `JournalRecoveryTest`* |
| Low | An unknown field in an ISO response closed the connection. | 29 common response fields are skipped. Their lengths were compared with jPOS's ISO 8583:1987 packager. | `IsoMessageTest` |
| Low | `Stripe-Account` was ignored. | Status 400. | `MerchantListenerTest` |
| Test | `Election.copyTrimmedEntries` had only a simulator seed. | Four direct cases replace it. | `ElectionTest` |
| Design | The parser of a site's name, the lookup of a merchant and the pacing of scans were each written twice. | Shared. Ledger audits now count towards their loop's limit on scans. | |

### Not fixed

| Severity | Finding | Why |
| --- | --- | --- |
| Medium | Two locations whose clocks are wrong by the same amount are believed. | There are only three locations, and no outcome changes. |
| Medium | Nodes trust each other. A well-formed message that contradicts a node's state halts it, and a running node sees the admin token of each request that it serves. | Replication tolerates crashes, not lies. A node that continued could not know which side is wrong. |
| Low | A real ISO host needs more request fields, such as 12, 32 and 42. A response field of the host's own format closes the connection. | Both come from that host's specification, so each acquirer needs its own link. |
| Design | `MemoryShardStorage` stays in the `replication` module. | A store's warm-up uses it. |

## Third review

It read the product changes from `24fc0aa` to `0c18cc0` that other models had made: the merchants' HTTP/2
codec, the key index and the scrub, the accounts' layout, the followers' deferred applying, admission
control, and the outgoing site's handover. The same model made most of the fixes under "Fixed afterwards", and
another model read those to the inquiries, the journal, the calls and the peer port, without a finding. The warm-up's synthetic traffic and the HTTP/2 client were not read.

It found no violation of a numbered rule.

| Severity | Finding | Fix | Test |
| --- | --- | --- | --- |
| Medium | An HTTP/2 connection kept up to 128 KiB of output buffer outside every budget. One burst of PINGs grew it, without an API key, so 4,000 idle connections held 512 MB. | The buffer is trimmed at each check of the timeouts. | `Http2ServerTest` |
| Low | One-byte window updates turned an unread response into ten times as many bytes of frames, which were not charged. | Such updates count towards the flood limit, and unsent bytes are charged periodically. | `Http2ServerTest` |

### Assumptions checked by reading

- A crash at any step of a checkpoint, a merge or the conversion from 0.1.0 leaves the key index at the
  committed batch count: a run is synced before the header that counts it, and a merge's inputs are deleted last.
- A follower that has not applied its committed entries cannot answer from stale state. It applies them when it
  adopts a log, before it leads.
- A gateway that has lost the witnesses now takes views from the other site's stores. Those views are committed,
  and grant nothing: a lease still needs the witnesses' shares (E1).
- A response's headers fit one frame, because only a valid idempotency key is echoed.

### Changed tests

| Change | Verdict |
| --- | --- |
| `AdmissionControllerTest` was rewritten with the controller, and three p99 limits rose by 100 to 200 ms | Partly justified: they now include the wait in the gateway, and the queue's target is 100 ms on purpose. After the review, the author tightened four limits to what the design achieves. Still looser than before: 300 ms for 200 at 1.2 times the capacity, 200 for 130 under a flash sale, 550 for 500 behind a fixed delay, and at twice the capacity a twentieth of the refusals may be small merchants', for a fiftieth, with no latency limit. The case of a fixed delay on a third of the requests is gone, since windows are now for each shard. |
| Its test of a fixed delay that ends during an overload was deleted with a later change | Restored. It passes. |
| `RequestDispatcherTest` allows held requests 2 s, and not 1.1 s | Accepted. They are now released gradually on purpose, and `HeldRequestsTest` checks the rate. |
| `ProtocolChecker` ignores an erased replica's acknowledgements of versions before the erasure | Accepted by a model that did not write it. A replica is erased only above every version that it accepted (R4), a leader admits a member only on an acknowledgement of the current version, and that one replaces the earlier index. |
| `RoundTimerTest` expects half as many local rounds | Accepted. It follows the changed period. |

### Not fixed

| Severity | Finding |
| --- | --- |
| Low | Streams that a saturated HTTP/2 connection refuses count towards its limit of 32,768 resets in 30 s. A legitimate client that exceeds it loses the connection, and must retry. |
| Low | The key index's filters stay in memory and are read at every start: about 2 bytes for each stored payment, without a bound. |
| Test | `ClassPreloader` has no test of its own, and does nothing in the light JVMs of most tests with a real cluster. The simulator's load is too low for the 2 ms spacing of busy shards, which only `RoundTimerTest` and the benchmarks reach. |
