# Connections and routing

## Problem

One slow or dead acquirer must affect only its own payments, a site must notice a silent cut of its
acquirer links early enough for a 3 s takeover, and nothing may send an authorization twice. These
choices were reasoned and then tested; the alternatives were not built.

## Decisions

- **One connection for each loop and acquirer.** A shared pool would need two thread hops a payment,
  and the lease check could not sit next to the socket write. The price is 6 connections a loop, and a
  circuit breaker that each loop trips separately.
- **Silence is counted in ticks of the loop, not in time.** A gateway that was paused would otherwise
  wake up and report every acquirer as unreachable before reading its sockets.
- **A silent connection is kept.** Closing it after 0.7 s would put every call on it in doubt, at 25 to
  150 inquiries a second, after what may be one pause at the acquirer. New payments go elsewhere at
  once, and a replacement is tried after 2 s.
- **Open breakers are ignored when nothing else is left.** Otherwise acquirers that all take 4 s would
  turn a slow service into none. The in-flight cap counts payments in doubt as well, and drains them at
  the rate of the acquirer's limits, so this fallback cannot exceed what resolves in 10 minutes.
- **ISO responses are matched by an echoed call id.** An original and all of its reversals share a
  terminal id and STAN here, since those derive from the reference.

## Result

`AcquirerFailureIT` makes `a` slow, `b` down and `e` mute at once, 57% of the traffic, at 200 payments
a second. The other three take over the load, the failed ones get only probes, no payment at a healthy
acquirer fails, the epoch stays, and traffic returns after the repair. It does not assert latency.

## Under load

At 9,000/s, acquirer `f` (8% of the traffic) took 1.5 to 4 s for 18 s. 40% of its answers then miss the
3 s timeout, which predicts 3.2% "pending", as a soak had shown. Joined with the simulator's records,
the fastest answer of any pending payment took 3,002 ms.

The breaker should have cut that share, but `f` kept 610 of its 700 payments a second. It opened, and
three of the hundreds of payments still in flight closed it again within milliseconds. The test at 200
payments a second had faults in which no call succeeds. Now one decision counts for each probe:

| | Payments to `f` during the fault | Pending |
| --- | --- | --- |
| Any three decisions close it | 11,339 | 4,259 |
| One decision for each probe | 2,093, nearly all before the first timeout | 794 |

Traffic returned 3 s after the repair. The others' p99 was 173 ms in the first run, against 168 ms before
the fault. In the second it was 266 ms against 184 ms, on a gateway with one loop in place of two.

## Known weaknesses

- An acquirer that is slow but within its timeout keeps its full weight.
- The gateway's warm-up does not run the links. Their cold start cost 188 ms in the first second at
  12,000/s (acquirer-simulators.md).

## Several takeovers in a row

Routing around an inherited backlog had only been simulated. These runs are of real processes on a 32-core machine that
other work shared. Every acquirer took 2 s and had its real lags, merchants were multiplexed, and each fault was `kill` of the active site.

| | 12,000/s on 16 cores | 960/s, limits scaled by 0.08 (`RepeatedTakeoverIT`) |
| --- | --- | --- |
| Takeovers | 4 in 114 s | 8 in 105 s |
| Gaps | 1.8, 2.8, 1.8, 1.7 s | 1.6 to 1.8 s for the first five; not recovered before the next fault after the sixth |
| In doubt after the last | 50,668 | 12,859 |
| Of those at `f`, and its cap | 6,445 of 7,350 | 574 of 588 |
| Longest pending | 412 s | 422 s |
| Approved by the acquirer and voided | 0 | 0 |
| Refused requests | 0 | 250,644, retries included, all from the sixth takeover on |

Both ended with a settlement, and `lantern verify` found no violation. In the second, routing kept `f` below its cap, and
none of its 632 first inquiries was made after that of a payment more than 0.3 s younger.

Wrong guess: that eight takeovers would each have a short gap. The caps add up to about 161,000 at full scale. Each takeover adds 24,000,
the inquiries remove under 500 a second, and 24,000 more must fit in flight. So after the sixth, P7 refuses new payments
in order to keep the 10 minutes for the old ones. The test therefore requires a gap of the first five only, and no voided approval of all eight.

The cap charges each payment an inquiry and a reversal in sequence, although the two limits are independent. Counting them in
parallel would add about 18%, which is one more takeover, and would leave no slack for voids that follow late inquiries. Not changed.

An earlier run at 12,000/s is no measure of a gap. Other work raised the load average to 160 half a minute after its first takeover, and it
served about half of the load from then on, with refusals for 48 s. `lantern verify` reported those, and no other violation in 1.4 million approvals.
