# List cursors that skip nothing

## Problem

A merchant who polled `/v1/events` with `ending_before` while a store was killed lost 3 to 10 of 600
items for good. A list merges the shards by (journal time, reference). An entry gets its time when it
is proposed and appears when it commits, so a shard that waits for a dead member, or whose leader has
a slower clock, later adds entries before an item that another shard has already shown.

`ListPollingTest` reproduces it with stalled shards, leader changes and clocks 1.9 s apart: without
the change below, the poller received 403 to 423 of 600 items.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Hide items younger than a fixed delay | Loses read-your-writes, and no delay bounds an election. |
| Hide items above the lowest shard's time, with heartbeat commands | Loses read-your-writes for the length of the clock error, and idle shards write for ever. |
| A cursor with one position for each shard | Stripe's cursors are object ids. |
| The leader promises in memory to use later times | The next leader does not know the promise. |
| **A lagging shard commits a later time before the page is answered** | A second round trip, and a journal write on a read. |

## Decision

Each shard answers with its committed journal time, before which its list is final. If that time has
not passed the page's newest item, the gateway asks again, and the leader first commits a command that
only carries a later time. Journal time never goes back, so this holds across leaders and takeovers.
The page is cut at the newest item of the first round, which includes every write that was answered
before the request, so read-your-writes holds as before.

A poll that finds nothing new writes nothing. A shard has at most one such command uncommitted. The
command is a skip of 0 sequence numbers, which the previous release also applies without effect.

The guarantee covers ids that a list has returned. An id from a payment's own response, used as a
cursor before any list has shown it, can still have concurrent payments behind it.
