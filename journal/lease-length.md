# Lease length against false takeovers

## Problem

The takeover gap must be under 3 s, with no false takeover. The next epoch cannot start before the
old leases expire, and a site that pauses for longer than the detection time is replaced although it
would have recovered. A false takeover is safe, but it puts every payment in flight in doubt.

Two durations matter (`WitnessTimings`): the lease, and the time for which a detected fault must
persist. Detection itself takes 0.6 s of silence. Each witness remembers when it last granted a
share, so the lease runs out during detection, and the gap is about the larger of the lease and
detection plus confirmation, plus one election. The useful settings therefore have
confirmation = lease - 0.6 s.

## Measurements

Real processes in the sandbox on an otherwise idle 8-core machine, 500 payments/s, 30 ms one way. One
build for each setting. The gap is `lantern load`'s, for three runs of `kill` of the active site.
Each pause was one SIGSTOP and SIGCONT of the whole active site.

| Lease, confirmation | Gap, ms | Pause 0.6 s | 1.0 s | 1.3 s | 1.8 s | 2.2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.8 s, 0.2 s | 1202, 1145, 1070 | stays | takeover | takeover | takeover | takeover |
| **1.5 s, 0.9 s** | 1507, 1851, 1727 | stays | stays | stays | takeover | takeover |
| 2.5 s, 1.9 s | 2746, 3036, 2829 | stays | stays | stays | stays | stays |

`kill` is the fastest fault, because connections are reset. At 1.5 s the silent faults took longer:
`pause` 1837, `cut-witness` 2137, `cut-database` 2187 and 2373, `cut-ingress` 2368,
`cut-acquirers` 2474 and `cut-witness --inbound` 2724 ms. The witnesses started the new epoch 1.5 to
2.1 s after these faults; the rest is the election and the move of the merchants' connections.

2.5 s misses the target even for `kill`. 0.8 s saves 0.6 s, but cold JVMs on a busy machine stalled
for 0.6 to 1 s during start-up, which is too close. 1.5 s is about the longest lease that keeps the
slowest fault under 3 s, so it is the default.

Overload at the default: 8,000/s (the machine's capacity was about 8,200/s) and 20,000/s offered, 45 s
each, caused no takeover and no leader appointment. A later run of 30 minutes at 6,000/s saturated an 8-core
machine (1.4 million refusals, p99 3.5 s). It had no takeover, and the standby's gateway never saw one pending.

## At peak

Each length once, on an 8-core virtual machine with one gateway and one store a site, 4 shards and
`--direct-links true`: dd5b35a with other values in `WitnessTimings`. The load was 12,000/s for 290 s, then
96,000/s for 100 s, about three times what the machine served, then 12,000/s and `kill`.

| Lease, confirmation | Takeovers at peak | Served in the overload | Takeovers in it | Standby serving after `kill` |
| --- | --- | --- | --- | --- |
| 0.8 s, 0.2 s | 0 | 33,000/s | 0 | 0.90 s |
| **1.5 s, 0.9 s** | 0 | 27,000/s | 0 | 1.76 s |
| 2.5 s, 1.9 s | 0 | 35,000/s | 0 | 2.69 s |

No run had even a pending takeover, a new leader or a lease that lapsed. The guess was that 0.8 s would fail
under overload, but reports and renewals have their own thread, and load alone never silences them for 0.6 s.
What separates the lengths is a stall of the whole site, as in the first table: 0.8 s would save 0.9 s in a real
takeover, and put 10,000 payments in doubt after any stall of a second. The default stays.

## Other defences against false takeovers

None of these was measured alone on real processes. Each has a test in `TakeoverTest`,
`LeaderRepairTest` or `WitnessGroupTest`.

- The failure detector's clock advances by at most 100 ms a tick, so a witness that was paused
  blames nobody.
- The standby is credited only with what it could do throughout the last 3 s. Without this, the site
  that reconnects first after an acquirer outage would take over.
- A failed ingress probe counts only from two witnesses, and only while no merchant request arrives.
  That rule proved too strict: see [separate-machines.md](separate-machines.md).
  An overloaded gateway may answer a probe late, but it still receives requests.
- Work leaves a store after 0.6 s of silence or 0.8 s of disk stall, and goes only to one below 0.3 s,
  so a stall of all disks at once raises no term.

## The one-way cut

When only the witnesses' responses are lost, the gateways' requests keep arriving. A witness that
kept granting until the revocation would then wait out a further full lease, about 3 s in all. So a
report names the witnesses that its sender has not heard for 0.5 s, and those stop granting. The
epoch then moves after 2.1 s. This is still the slowest fault.
