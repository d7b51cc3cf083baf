# Review of rebuilds, takeovers and the upgrade

This review is model-run, by a reviewer that wrote none of the code. It covers the changes since
`7dee7a3` in `replication`, `store`, and common's transport, node and runtime packages. The method was
reading, unit tests and the simulator. No real cluster was started. The journal's new block reader,
the status and diagnosis classes, and the `witness` module's routes and console were not read, and the
backup changes only in part.

## Faults found and fixed

Each test failed before its fix.

| Harm | Fault | Fix | Test |
| --- | --- | --- | --- |
| The last copy of a shard is deleted | A replica that waited for disk space kept its first manifest. When space appeared, it deleted its outdated state on that manifest, although every other store had been lost meanwhile. The state went from 6,000 records to none, so `adopt-survivors` had nothing to adopt. | After any wait it asks for a manifest again, and deletes only on the response. | `RebuildDiskSpaceTest` |
| A takeover ends in an outage | Site a had a new acquirer with payments, and site b did not have it yet. When a was lost, the ledger named an acquirer that no running node had. The witnesses made it required, and every node of b refused to serve until its file was changed. | That conclusion needs every store to be running. | `SettingsPolicyTest` |

For the second, the view could have recorded which nodes once had the acquirer. That needs a new
field. The rule that was chosen needs none, because the store that admitted a payment had the
acquirer. Its cost: after an upgrade or a rebuild of the witnesses, a removed acquirer with unfinished
payments is noticed only once no store is down.

## Read and found sound

- **Files from a peer.** A name has no separator and cannot start with a dot. A part is named by its
  fingerprint, so a resumed copy never mixes two sources' files. It gets its final name only after an
  fsync and a check of every block, which also catches a part that a power loss tore.
- **Installation.** The names are synced, the database is opened at the announced position, and one
  rename makes it current. A crash before the log is rewound is repaired at the next start. Candidates
  and leaders never replace their state, and a replica acknowledges no entry while it installs.
- **Terms.** A checkpoint holds only committed entries, so a transfer may outlive a term.
- **R1 and R3.** A late follower joins only with every committed entry, acknowledged in the current
  version. A paced range is acknowledged after its fsync.
- **R5.** A second log replica is a source only if its sealed log ends at the same position.
- **The witnesses' late vote** counts only for a term in which this process asked for votes.
- **E1 and E2.** Shares are kept by holder, so unlisting a removed gateway cannot shorten a revocation.
- **Clock steps** affect no lease or timeout, and are held back for at most 10 minutes.
- **Mixed releases.** The journal's bytes are unchanged. An old source treats a probe as a request,
  which costs it a read. Files are transferred only once the format is current.

## Left, by reading

| Finding | Why it is left |
| --- | --- |
| `rebuild-witnesses` sets the current format, so in the middle of an upgrade the logs of older nodes are ignored. | Starting at format 0 would lower the format of an upgraded cluster. The procedure now says to upgrade every node first. |
| Rebuilt witnesses forget the key check values. | They belong in shard 0, which needs a new command. The majority of gateways decides again, and the procedure says so. |
| An export's hard links keep compacted files, and nothing limits that at the source. | A source that fills its disk halts, and deletes its exports when it starts. |
| A replica that is appointed during a transfer keeps the received files and their reservation until it follows again. | It costs only disk space, and can delay that store's other rebuilds. |
| A lost source restarts that replica's copy. | Replicas have different files. |
| Another `payment_shard_count` shows in the status only as "sends no reports". | The connection is refused before the peer has proved its name. The peers log both counts. |
| A cold start with wrong clocks at two locations moves dates. | No process has an earlier time to compare with. |

## Verdicts on changed tests

| Test | Verdict |
| --- | --- |
| `ClusterWaiter`, moving replicas (`214eccc`) | As strict. `7dee7a3` simulated one or two shards, and up to three still get 90 s. A larger cluster gets 22.5 s a shard in all, and must move a replica in each 90 s. |
| `ClusterWaiter`, the gap search (`129b40c`) | **Looser, restored.** It added 6.4 s a shard to the five minutes of small clusters too. Only those of more than three shards get it now. |
| `SlowSnapshotInstallTest` | Stricter for files: all seven cases of the reproduction and one more, counting started transfers and not only completed ones. **The transfer of rows had lost these cases.** All seven pass for rows, and three are kept. |
| `SnapshotTransferTest` | As strict. Its assertions are unchanged, and it runs in the old format. |
| `UnreadableSectorTest` | Stricter: the three cases for both kinds of file, and an export. The build runs it if a C compiler exists. |
| `TailFetchTimeoutTest` | Stricter: about 1 s in place of 46 s for 128 MiB, up to 128 shards, with limits on the bytes read and sent. It models disk time and no longer CPU time, and omits 24 shards. |
| `ElectionTest` | As strict. Only its fixture changed. `bridgeGap` is now `copyTrimmedEntries`. |
| `ClockQuorumTest` | The expectation changed with the design. It checks both that a step is hidden for 30 s and that it is followed within 1 s after that. |
| `PeerTransportTest` | As strict. The acknowledgement is compared with the exact new byte. |
| `RollingUpgradeWithRefundsIT` | New, read and not run. It permits only the two kinds, and only on requests sent before the format was raised. It does not limit their number, or check that an old node caused them. `RollingUpgradeIT` permits nothing. |
| `BenchmarkIT` | Read and not run. It has three more assertions. The option that it dropped applies only to multiplexed clients. |
| `DemoIT` | Unchanged. The demo now uses pooled clients. |
| The witnesses' start-up limit | Restored. All three uses allow 3 s, as before `e3c0b13`. |
