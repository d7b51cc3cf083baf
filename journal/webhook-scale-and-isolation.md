# Webhooks with many endpoints, and beside slow ones

Model-run tests of 0.3.0 found two faults. With 400,000 endpoints, the first delivery after a start or a switchover took
127 s. And 3,000 endpoints that took 9 s delayed prompt ones by 17 to 36 s at p90. Simulated figures below are from
`WebhookScaleTest`, with one gateway. Real ones are single runs of a sandbox on a 32-core machine at a load of 50 to 80.

## The directory

A gateway copied every endpoint before it sent anything: 2,000 pages of 200 merchants, each a confirmed read of 60 ms.
Nearly all of that time was waiting for the other site.

| Option | Verdict |
| --- | --- |
| Larger pages, and confirm only the last | Not built. Still linear in the endpoints, and a large page holds the store's loop |
| Preload on standby gateways too | Not built. A restarted gateway still waits, and every gateway holds every endpoint |
| Skip the log, look merchants up as their events arrive, and follow the log from there | Chosen. One more round trip within the site for a batch that has a new merchant |

A lookup is unconfirmed. It counts if its leader has applied the last skipped change: the log supplies every later one,
and the higher version of a merchant wins. A refresh also skips after three pages, so a bulk import stalls nobody.

| 400,000 endpoints, from decision to request | 0.3.0 | Now |
| --- | --- | --- |
| Simulated takeover, 2,000 events | None within 5 s | All, at most 0.34 s |
| Real switchover at 300 payments/s, events of the new epoch | 127 s (the earlier run) | p50 0.24 s, at most 0.51 s |
| Real kill of the active site | Not measured | New epoch at most 0.35 s. Events from just before the kill at most 2.4 s |

## Slow endpoints

An endpoint's first request bypassed the fair share, so 4,096 slow requests left nothing. A prompt endpoint's event was
then handed back, and got the same doubling delay as one that had failed.

A reserve for prompt endpoints is not enough. When a hosting provider slows down, thousands of endpoints are still
known as prompt, and they fill the reserve. Canceling their overdue requests is not enough either: once all are known as
slow they hold every connection, and canceling those would keep them from ever finishing. The longest delay of a prompt
endpoint's event, in simulated time:

| Slow endpoints | Both | Without the reserve | Without canceling, 15 s |
| --- | --- | --- | --- |
| 3,000 at 9 s, 1,200 events/s for 30 s | 0.46 s | 10.1 s | 4.1 s |
| 40,000 at 9 s, 2,000 events/s for 10 s | 0.44 s | 0.40 s | 17.1 s |
| 6,000 silent, 1,000 events/s for 15 s | 0.40 s | 0.40 s | 7.5 s |

The old code took 18 to 39 s in these three cases, at 15 s each. The first version of the test ran for 15 s and passed
without the reserve, because the endpoints were not all known as slow yet.

On real processes with the 3,000 endpoints, prompt ones had a p50 of 251 ms and a p90 of 392 ms, against 255 and 401 ms
with no slow endpoint.

One endpoint's limit rose from 128 to 512 requests. At 300 events/s and 1 s, the old code had delivered 3,580 of 9,000
events 3 s after the last one. Now it has delivered all.

## Events that were never sent

| Option | Verdict |
| --- | --- |
| Store them again with a fixed short delay | Not built. A backlog of a million would be rewritten every few seconds |
| A durable queue for each endpoint | Not built. It has no limit on the backlog, but needs a new table and a migration |
| Keep the references in memory, stored once as an unfinished delivery | Chosen |

After 170 s of silence, the old code delivered 75 of 1,000 events within 15 s of the endpoint's return, and the new code
over 980. Memory bounds the wait: past 16,384 events a shard, or 5 minutes, a backoff applies as before. Retries are now
read up to 256 events at a time across deliveries, because most deliveries hold one event.

## What remains

- Above about 4,000 requests a second to newly slow endpoints on one gateway, requests fill the limit before they are
  overdue. This follows from the limits and was not measured.
- All TLS handshakes share one thread, and each slow DNS name holds a thread. The real runs used plain HTTP and no names.
- A slow endpoint that recovers is known as prompt only after its next turn among the slow ones.
