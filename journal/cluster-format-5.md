# Cluster format 5

Many fixes after 0.4.0 change what a replica stores or which messages nodes exchange. Replicas of 0.4.0 halt on an unknown command, and must derive the same state from one journal during an upgrade.

## Decision

One format covers all of release 0.5.0, and it was merged before any fix. A fix uses the first of these that works:

1. A change in the leader, before the proposal. It needs no format.
2. A check of the *view's* format, for a new command or message.
3. A check of the *command's* format, for a new effect on stored state. A replay of an old entry then keeps its meaning.

The format rises only when every node runs, so a fix for a halt cannot use 2 or 3.

Format 3 stays supported, so a cluster of 0.3.0 is still upgraded while it serves. Dropping it would have removed no code, because its commands must still be replayed.

## Checks

- The schedules that upgrade start from format 3 or 4, by their seed. A random draw would have changed what every existing seed does.
- `bin/test-upgrade` starts from 8fed896c.
- The stored data `0.4.0.tar.gz` was written at 4a0623bb. Between that commit and 8fed896c no `.proto` file and no code that writes to a disk changed: only the close's passes, the witnesses' slowness rules and the sandbox did.

## Cost

The rise cannot be undone, and 0.4.0 then refuses the data directories and the archive.
