# 6.10: what was never tested, or not again after a fix

**Found by** a model-run review of a7cef10. **Open.**

| Subject | State |
| --- | --- |
| The stored data of each released commit | Fixed. The files for 0.1.0 and 0.2.0 had been written by other commits. Files written by 26e7077, 7dee7a3 and a7cef10 were added to `StoredDataIT`. Each opened and served. The first has no archive, since that commit has no `backup` |
| The systemd units | `systemd-analyze verify` reported only that the program was not installed. They have not run under systemd |
| A restore at scale; an export or a close of 300 million payments | Not tried. They need more disk and time than the shared machine had |
| Power loss during a transfer, on real machines | Not tried. No separate machines were available |
| A full disk during a rebuild on a real file system; rebalancing, the loop-lag thresholds and webhook registration under real load; adding edges without a stop | Not tried |
| `ClassPreloader` | Every node that a test starts runs it. Nothing checks its effect |
| The witness's cheaper tick and the warm-up's traffic | Still not read by a reviewer |

**Cost.** `StoredDataIT` starts three more clusters.
