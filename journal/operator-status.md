# What operators are told

## Problem

On a running cluster the console showed a green "Payments are served" with every acquirer down, and
a healthy standby while `switchover` was refused. With its witness frozen it stayed green for the
15 s of a request's timeout. `last-sync` stayed fresh while `backup verify` failed. In each case the
signal measured a part (shard leaders, an in-sync set, a finished request, the leader's index), and
the sentence claimed the whole.

## One diagnosis

`ServiceDiagnosis` runs on the witness, and `status`, the console and the alerts print its causes.

| Option | Result |
| --- | --- |
| Redefine `serving` | Rejected. `switchover` and scripts wait for it to mean "leaders elected", also under the hold. |
| Derive the state in each client | That was the old design: the alert, the console and `status` had three rules. |
| Only the refusal of a switchover | Not enough. It compares the sites, so it accepts a standby that is as broken as the active site. It also accepts one without log replicas, where `ServiceDiagnosisTest` shows that no takeover follows the loss of the active site. |
| The refusal first, then absolute checks | Chosen. |

A follower witness receives no relayed reports, so one that is cut off from a site would report an
outage that does not exist. It now passes on the leader's status, and gives its own after 400 ms.

Health checks miss overload, and acquirers that answer only heartbeats: with `drop-all-responses` on
all six, `status` said "served" while 100% of responses were pending. Open circuit breakers were
rejected as the signal, because they stay open without traffic. A share computed in the browser fixed
only the console. Gateways now report their response counts, and above 50% refused or pending the
state is `partly_served`. No decision of the witnesses reads these counts.

## Stale data

A shorter request timeout would turn a slow link into a dead console. The page instead checks the age
of each source every 200 ms, counted from when the request was sent, and the status is stale at 2 s.
Its route uses the last in-doubt counts, because new ones take 1 s while a shard has no leader.
A witness without a quorum does not imply an outage, since it may be the one that is cut off, so the
page states an outage only when every gateway reports that it has no lease.

## A witness that has just started

A witness kept no reports across a restart, but gave a status as soon as it followed a leader. Polling its own
status every 30 ms showed it: in each of three restarts in the sandbox it named running nodes as failed for about 0.1 s,
with "no leader works" or "no working gateway". `lantern status` showed that when the restarted witness led, or when the leader's status
took over 400 ms to reach it. The witness now answers 503 until every node has reported, or for 2 s. Five restarts then showed no false fault.

The first fix withheld a status that named a failed node. The test showed that this ends one tick early, because the
shards' states follow the reports only at the next tick. A follower that is cut off from a site, and also cannot get the
leader's status, still reports that site as failed.

## The archive's age

| Option | Result |
| --- | --- |
| An exporter reads the age of `last-sync` | The files are now private, and every installation would need its own set-up. |
| A metrics port on the archiver | One more certificate and scrape target; an archiver that was never installed raises no alert. |
| The archiver reports to the witnesses | Chosen. No report is `+Inf`, so the shipped rule fires by default. |

The archiver reads the journal files after the newest snapshot when it starts, and compares the file
list every second. It does not reread snapshots, which can be hundreds of gigabytes.

## Exceptions in a timeline

Exceptions are keyed by transaction id. An index by reference would change the stored format for a
rare read, so a search scans up to 50,000 exceptions of one shard, and says so if there are more.

## Changed tests

`SteadyHealthConditionTest` now counts the 5 s from the first healthy poll, not from the last
unhealthy one: a poll of frozen witnesses takes 5 s by itself. `ConsoleIT` dumped the page once, and
now drives it through WebDriver.
