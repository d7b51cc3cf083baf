# Before and after 0.4.0

Three versions ran alternately: release 0.3.0 (4318864e, which is 98ff4219 with the benchmark), the first version of 0.4.0 (3089971d), and the final one (5c6cfbde).
Later commits change only the close and the sandbox. Each version used its own load generator, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB:

```sh
bin/lantern bench incident NAME --rate 12000 --warm-up 40 --duration 10 --drain-timeout 4 --check responses --json
```

Each response was checked, and the ledger was not. [Incident figures](incident-figures.md#three-versions-alternately) has every run with its stolen time.

| Measure | 0.3.0 | First version | Final version |
| --- | --- | --- | --- |
| `kill-active`, failed checkouts, s | 1.120†, 0.900, 0.897 | 0.905, 0.890, 0.903 | 0.988†, 0.887, 0.913 |
| Its added p99 from the third second, ms | 3,186†, 1,658, 1,388 | 1,722, 1,320, 792 | 2,933†, 910, 550 |
| `slow-leader`, failed checkouts, s | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Its added p99 from the third second, ms | 533, 514, 486 | 144, 144, 143 | 145, 145, 145 |
| `slow-site`, failed checkouts, s, two runs | 0, 0 | 0.001, 0.003 | 0.153, 0.011 |
| Its added p99 from the third second, ms | 800, 814 | 399, 1,317 | 1,068, 808 |
| The same from the fifth second | 795, 807 | 119, 119 | 125, 143 |
| No fault, added p50, ms: median and range of eight runs | 166 (163 to 215) | 138 (137 to 143) | 138 (137 to 140) |
| No fault, added p99, ms | 183 (174 to 310) | 146 (145 to 162) | 147 (145 to 152) |
| No fault, cores of all nodes | 15.1 (13.1 to 15.4) | 9.3 (8.9 to 10.0) | 9.9 (9.0 to 10.9) |

† The host stole 2% or more of the time.

## Findings

- **Failed checkouts did not fall in these three incidents.** A killed site costs 0.9 s in every version, nearly all of it payments that were in flight.
- **`slow-site` is worse in failed checkouts.** 0.3.0 stays on the slow site and serves at a p99 of 0.8 s. 0.4.0 takes over, which restores the latency and voided 1,775 and 13 payments. The first version voided none; the cause was not examined.
- **The 6.368 s of 0.3.0 in `slow-leader` did not reproduce.** That run lasted 30 s, with 2.2% stolen and a p50 of 372 ms before the fault. It is no evidence of a gain.
- Without a fault, p99 fell by a fifth and CPU time by a third. The first version already had both gains, and the final one uses about 6% more CPU than it.
- On a host that stole 6 to 35% of the time, all three versions collapsed before the fault.

That host used up a third of the time. So `slow-site` has two runs of each version, and `slow-acquirers` and `heavy-merchant` have none.
The final version also has no run of the other incidents on one machine, of 24,000/s, or of a payout run.
