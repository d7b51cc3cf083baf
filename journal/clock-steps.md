# A brief step of all clocks

## Problem

With all clocks 30 days ahead for 8 s, fresh authorizations were canceled, and dates stayed wrong for
300 days. Two locations agreed on the wrong time, and journal time never goes back.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Let journal time go back | Listings are stored in time order, and cursors would skip items. The wrong dates would stay. |
| Limit how fast journal time may advance | After a real outage of days it must jump, or acquirers decline every request as stale. |
| The witnesses hold their last agreed time | A witness that restarts has none. If it asks the nodes, they return the witnesses' own answer, minus the network delay, every 100 ms. A suspended witness would also take its own stop for a step of everyone else. |
| **Each node removes recent steps from its own vote** | A real correction of all clocks is late. |

## Decision

A node compares its system clock with its monotonic clock. After a step it keeps voting with the
earlier time, for as long as that time had run, between 30 s and 10 minutes. The vote itself is
unchanged, so it works with witnesses of the previous release, and a few nodes that restart during the
step are outvoted. A real outage restarts the processes, which then have no earlier time and follow
their clocks at once.

What remains: if most nodes start while their clocks are wrong, nothing distinguishes that from a real
outage. Dates then jump. Expiry, which cannot be undone, therefore also requires the leader's
uncorrected system clock to be past the deadline, and its first pass comes a minute after the election.

`ClockQuorumTest` expected all nodes to follow a step of all clocks within 1 s. That was the fault. It
now requires the old time for 30 s, and the new one within 1 s after that.
