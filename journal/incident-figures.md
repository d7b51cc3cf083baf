# Incident figures

Every run of `bin/lantern bench incident NAME --json` at its defaults unless stated (12,000 payments/s, 40 s of warm-up), on an otherwise idle
virtual machine with 32 cores (AMD EPYC) and 128 GiB. [Benchmarks](../docs/benchmarks.md#incidents) defines the incidents and the figures.
The baseline, 4318864e, is the product of release 0.3.0 (98ff4219) with this benchmark added.

Latencies are added latencies in ms, from the incident's third second. A dash is a figure that was not recorded.

## Baseline

| Incident | Failed checkouts, s | By cause | p50 / p99 | Moves | Stolen | `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-site` | 0.206 | 834 refused, 1,635 late | 961 / 2,203 | None | 3.2% | Passed |
| `slow-leader` | 6.368 | 41,134 refused, 35,251 late, 20 generator | - / 26,368 | - | 2.2% | Failed the 30 s limit |
| `kill-active` | 0.892 | 735 voided, 1,282 pending, 8,687 late | - / 1,008 | - | 0.06% | Passed |
| `heavy-merchant` | 0 | | 716 / 1,685 | None | 0.62% | Passed, but exit code 1: 95,491 operations stayed unresolved |
| `slow-acquirers` | 23.430 | 268,263 refused, 11,634 late, 3 unanswered, 1,251 generator | 19,930 / 48,896 | None | 0.21% | Failed the 30 s limit |
| `slow-follower` | 0.910 | 4,559 refused, 6,358 late | 306 / 8,934 | None | 0.41% | Passed |

## Commit 8c16e3f6

It has the edge's changes and the batching, but neither the new commit rule nor the moves for a slow site or leader.

| Incident | Failed checkouts, s | By cause | p99 | Stolen |
| --- | --- | --- | --- | --- |
| `slow-gateway` | 0 | | 179 | About 0.07% |
| `slow-edge` | 0.003 | 36 resets | 181 | About 0.07% |
| `kill-active` | 1.662 | 775 voided, 1,501 pending, 15,729 late, 1,940 generator | 3,542 | 2.6%, and the generator lagged |

## Before the credits, the segments and the `spread` layout

| Incident | Commit | Failed checkouts, s | By cause | p50 / p99 | Epoch, leader moves | Stolen | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `slow-site` | ea7a2c19 | 0 | | 112 / 395 | 1, 13 | 0.23% | Passed |
| `heavy-merchant` | ea7a2c19 | 3.377 | 9,574 refused, 30,013 late, 927 generator | 1,078 / 10,246 | 0, 0 | 0.10% | Passed, but exit code 1: 84,886 operations stayed unresolved |
| `slow-leader` | ea7a2c19 | 0 | | 141 / 151 | 0, 5 | 0.69% | Passed |
| `kill-active` | ea7a2c19 | 0.895 | 701 voided, 1,379 pending, 8,655 late | 111 / 1,082 | 1, 13 | 0.08% | Passed |
| `kill-standby` | ea7a2c19 | 0.021 | 245 generator, all before the fault | 112 / 142 | 0, 0 | 2.3% | Failed the 30 s limit |
| `slow-follower` | ea7a2c19 | 0 | | 139 / 146 | 0, 0 | 0.05% | Passed |
| `stale-standby` | feb69fb7 | 6.207 | 378 voided, 1,168 pending, 63,212 late, 3,220 unanswered, 6,498 generator | 118 / 4,666 | 1, 13 | 0.12% | Passed |
| `slow-acquirers` | feb69fb7 | 0.001 | 1 reset | 140 / 408 | 0, 0 | 0.03% | Passed |
| `heavy-merchant` | 3089971d | None printed: ended by a timeout of 270 s | - | - | - | About 14%, from the host's figures | Failed the 30 s limit |
| `slow-site --stall-ms 750 --period-ms 1000` | 3089971d | 0.285 | 2,121 voided, 1,291 late | 115 / 1,190 | 1, 13 | 0.81% | Passed |
| `kill-active` | 3089971d | 0.866 | 728 voided, 1,257 pending, 8,397 late | 114 / 1,582 | 1, 13 | 0.18% | Passed |
| `kill-standby` | 3089971d | 0 | | 113 / 125 | 0, 0 | 1.4% | Passed |

### Findings at that time

- **`heavy-merchant` went from 0 to 3.377 s,** in one valid run each. The cause is not known. This release refused 9,619 requests of other merchants
  (4,290 with 429, 5,329 with 5xx), changed in-sync sets 20 times, and had a connect time of 4.4 s at p99. The baseline had no refusal, no change and 0.7 s.
  Both used 18.8 cores. The heavy merchant's generator lagged by 7 to 8 s at p99, so neither run delivered 120,000/s on schedule. That merchant was served
  91% and 96% in the end, and 5.9% and 1.5% in time.
- **`kill-active` did not improve.** Nearly all of its failures are late or pending. The longest first request, 50 s, is the edge's limit for a pending payment.
- **`stale-standby` saturates the machine:** 1% idle in the worst second, up to 11,151 handshakes a second, and 2,954 failed connects. It needs a run on separate machines.
- **Without a fault,** six runs with under 0.5% stolen had a p50 of 139 to 144 ms and a p99 of 147 to 157 ms on 9.1 to 10.5 cores. Three such runs of the baseline had
  167 to 176 and 181 to 201 ms on 13.9 to 14.7 cores. With more stolen time, this release's p99 was 167 to 175 ms, and once 643 ms. The baseline's p50 before `slow-leader` was 372 ms.

No incident has the three runs that its target asks for. `kill-third` was not run on either commit. The baseline also lacks `kill-standby`,
`stale-standby`, `slow-gateway`, `slow-edge` and the longer stall, and this release lacks a repeat of `slow-gateway` and `slow-edge` after 8c16e3f6.

## With the credits, the segments and the `spread` layout

These runs belong to [the credits](credits.md), [the witness layouts](witness-layouts.md) and [the segments](sealed-segments.md), which discuss them. The runs of `heavy-merchant` used
`--warm-up 30 --duration 15 --check responses`, and those at 9e3efbf1 and 0c76545d `--duration 15`.

| Incident | Commit | Failed checkouts, s | p50 / p99 | Stolen | Note |
| --- | --- | --- | --- | --- | --- |
| `heavy-merchant` | Baseline | 1.057 | 237 / 5,299 | 0.9% | The machine's first run |
| `heavy-merchant` | Baseline | 0.032 | 622 / 2,021 | 0.03% | 4 gateway loops |
| `heavy-merchant` | f6e5511f | 0.005 | 425 / 1,654 | 0.3% | No credits; 4 gateway loops |
| `heavy-merchant` | f6e5511f | 0.145 | 614 / 2,418 | 0.07% | No credits |
| `heavy-merchant` | c9e7cfab | 1.817 | 216 / 7,264 | 1.2% | The machine's first run |
| `heavy-merchant` | c9e7cfab | 0.053 | 373 / 1,822 | 0.08% | |
| `heavy-merchant`, 50,000 renewals/s | c9e7cfab | 0 | 256 / 627 | 0.03% | |
| `kill-active`, 36,000 retries/s | c9e7cfab | 10.8 | - | - | 1% idle; the generator lagged by 12 s |
| `kill-third`, `spread` | 9e3efbf1 | 0 | - / 263 | 18% | |
| `slow-site`, `spread` | 9e3efbf1 | 0 | - / 1,615 | 8% | |
| `kill-active` | 9e3efbf1 | 0.92 | - / 2,405 | 2% | |
| `kill-active`, `spread` | 9e3efbf1 | 12.2 | - / 30,000 | 10% | 65% generator. Failed the 30 s limit |
| `kill-standby` | 9e3efbf1 | 0 | - / 159 | 9% | |
| `kill-standby`, `spread` | 9e3efbf1 | 0.26 | - / 241 | 12% | 71% generator. Failed the 30 s limit |
| `kill-active`, `spread` | 0c76545d | 0.89 | - / 1,630 | Under 1% | `verify` passed |
| `kill-standby`, `spread` | 0c76545d | 0 | - / 126 | Under 1% | `verify` passed |
| `stale-standby` | - | 9.196 | - | 15.6% | The machine's first run; 51% generator. Failed the 30 s limit |
| `stale-standby` | 92086b20 | 0.934 | - / 894 | 0.05% | `verify` passed |

[The warm standby](warm-standby.md#the-takeover) has six runs of `bench takeover` with multiplexed clients.

## Commit 86bfb193

One run each, in this order, on one fresh machine whose memory was touched in advance. No response was invalid. All but two used `--check responses`, so their acquirer's time is from `Server-Timing`.
`verify` passed its five exercised checks in the other two.

| Incident | Check; `--drain-timeout` | Failed checkouts, s | By cause | p50 / p99 / p99 from the fifth second | Longest wait | Epoch, leader, in-sync moves | Stolen | Before: p50 / p99, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `heavy-merchant` | Responses; 15 | 0 | | 372 / 1,022 / 863 | 1,864 | 0, 0, 0 | 4.57% | 157 / 188, 9.7 |
| `slow-acquirers` | Ledger; 15 | 0 | | 141 / 827 / 211 | 1,883 | 0, 0, 0 | 0.27% | 141 / 151, 9.5 |
| `slow-leader` | Responses; 6 | 0 | | 137 / 144 / 143 | 1,207 | 0, 5, 9 | 0.06% | 138 / 146, 9.0 |
| `slow-gateway` | Ledger; 10 | 0 | | 139 / 147 / 147 | 950 | 0, 0, 0 | 0.06% | 140 / 149, 9.3 |
| `kill-active` | Responses; 20 | 0.907 | 790 voided, 1,513 pending, 8,578 late | 108 / 760 / 121 | 50,254 | 1, 13, 13 | 0.04% | 137 / 146, 8.7 |
| `slow-follower` | Responses; 6 | 0 | | 137 / 151 / 151 | 174 | 0, 0, 0 | 0.05% | 138 / 146, 8.9 |
| `slow-edge` | Responses; 6 | 0.002 | 14 unanswered | 137 / 150 / 146 | 1,318 | 0, 0, 0 | 0.03% | 137 / 146, 8.6 |
| `slow-site` | Responses; 10 | 0.068 | 790 voided, 17 late | 108 / 217 / 119 | 4,095 | 1, 13, 26 | 0.04% | 137 / 146, 8.7 |

- **`heavy-merchant`** left 6% of the machine idle in its worst second. The others' generator lagged by 374 ms at p99, and the heavy merchant's by 7.5 s, with 2.7 million requests not sent at its own limits.
  Of that merchant's 2.4 million payments, 79% were served and 2% in time. The command exited with 1, because 107,636 of them were unresolved at the drain timeout.
- **`slow-acquirers`** has twice the p99 of feb69fb7's run. Its first five seconds had 310, 657, 1,316, 1,748 and 983 ms, and the next fifteen at most 179. The worst second left 10% idle. The cause was not examined.
- **`slow-site`** voided 790 payments, where ea7a2c19's run failed none. The cause was not examined.
- **`kill-active`** exited with 1, because 1,435 payments were unresolved at the drain timeout.
- Time ran out before the planned comparison of one-step, two-step and saved-card payments at 8,000/s. This build has no run of `bench throughput`.

## With erasure, fees and separate captures, d58300f1

One run each, in this order, on one fresh machine whose memory was touched in advance. No response was invalid. `verify` passed its exercised checks in the three runs that read the ledger.

| Incident | Check; `--drain-timeout` | Failed checkouts, s | By cause | p50 / p99 / p99 from the fifth second | Longest wait | Epoch, leader, in-sync moves | Stolen | Before: p50 / p99, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `slow-site` | Responses; 10 | 0.309 | 802 voided, 2,644 late, 251 generator | 126 / 2,154 / 711 | 7,464 | 1, 13, 30 | 10.38% | 192 / 934, 12.1 |
| `kill-active` | Responses; 20 | 1.000 | 743 voided, 1,312 pending, 9,349 late, 590 generator | 112 / 2,338 / 363 | 50,255 | 1, 13, 13 | 0.74% | 147 / 206, 10.2 |
| `slow-acquirers` | Ledger; 15 | 0 | | 140 / 847 / 170 | 1,326 | 0, 0, 0 | 0.06% | 140 / 150, 9.8 |
| `kill-active --relays 2 --duration 15` | Ledger; 30 | 0.068 | 815 voided | 145 / 547 / 159 | 2,765 | 1, 13, 13 | 0.08% | 174 / 186, 10.9 |
| `stale-standby` | Ledger; default | **2.431** | 424 voided, 1,297 pending, 26,837 late, 133 unanswered, 472 generator | 116 / 2,517 / 1,706 | 50,251 | 1, 13, 40 | 0.06% | 113 / 150 with the absence, 10.2 |
| `heavy-merchant` | Responses; 15 | 0 | | 355 / 999 / 1,020 | 2,094 | 0, 0, 12 | 0.04% | 138 / 147, 9.7 |

- **`stale-standby` regressed from 0.934 s.** The payments of its first two seconds waited up to 5 s, and 17,694 of them failed; in `kill-active` 472 did. The worst second left 1.8% idle, and the generator lagged by 934 ms at p99.
- **Without a fault the nodes use about a tenth more CPU** than at 86bfb193, at the same latency. The cost was not divided among the features.
- **`kill-active`** has three times the earlier p99, with 6.6% stolen in its worst second. It exited with 1, because 1,234 operations were unresolved at the drain timeout.
- **`heavy-merchant`** served that merchant 72%, and 15% in time. Its generator lagged by 2.6 s at p99.

## Throughput

`bin/lantern bench throughput --rate 24000 --client pooled --ingress edges --json`. The generator could not keep its schedule in
any run, so they compare nothing. The stolen time may be a cause, or an effect of the saturated machine. A run with 60 s of warm-up
[did not collapse](polling-periods.md#with-the-two-path-commit).

| Commit | Served/s | p50 / p99 | Product µs a payment | Failed checkouts, s | Stolen | `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 22,112 | 3,882 / 45,901 | 761 | 36.963, 99% of them generator | 6.1% | Failed the 30 s limit |
| feb69fb7 | 17,553 | 4,208 / 49,562 | 771 | 36.544, 82% of them generator | 16.9% | Failed the 30 s limit |
| 3089971d | 18,946 | 3,048 / 39,168 | 709 | 30.199, 80% of them generator | 15.7% | Failed the 30 s limit |

Later runs, with `--check responses`:

| Commit | Load | Result | Stolen |
| --- | --- | --- | --- |
| 8fe8125e, 6cb02ce8 | 24,000/s from pools, 50 s of warm-up | p99 of 150 to 174 ms in [windows of 8 s](replica-batching.md) | Under 0.4% |
| 51e628d0 | 120,000/s multiplexed | p99 of 1.3 s, and 2,457 refusals in 23 s | 7% |
| 5a48d21c | 24,000/s from pools | Collapsed: p99 of 38 s, and 397,132 errors | 12% |
| 5a48d21c | 120,000/s multiplexed | Collapsed: p50 of 15 s, and 2.8 million errors | 8.5% |

[The collapses at 24,000/s](cold-start-backlog.md) came from the generator's warm-up.

## Three versions alternately

[Before and after](before-and-after.md) has the command and the findings. The first version is 3089971d and the final one 5c6cfbde. The runs are in order, and no response was invalid.
Each `kill-active` exited with 1: its 4,500 to 5,600 unanswered checkouts were still in doubt at the drain timeout.

| Machine | Incident | Version | Failed checkouts, s | Voided, late, unanswered, generator | p50 / p99 / p99 from the fifth second | Stolen | Before: p50 / p99, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | `kill-active` | Final | 0.988 | 296, 6,235, 4,540, 775 | 125 / 2,933 / 726 | 2.32% | 140 / 151, 10.9 |
| 2 | `kill-active` | Baseline | 1.120 | 323, 6,571, 5,641, 902 | 196 / 3,186 / 951 | 3.60% | 215 / 310, 13.1 |
| 2 | `kill-active` | First | 0.905 | 377, 5,165, 5,308, 0 | 116 / 1,722 / 397 | 0.31% | 143 / 162, 10.0 |
| 2 | `kill-active` | Baseline | 0.900 | 179, 5,149, 5,463, 0 | 109 / 1,658 / 176 | 0.12% | 168 / 184, 14.1 |
| 2 | `kill-active` | First | 0.890 | 337, 4,921, 5,420, 0 | 112 / 1,320 / 122 | 0.06% | 138 / 146, 9.5 |
| 2 | `kill-active` | Final | 0.887 | 268, 5,875, 4,498, 0 | 111 / 910 / 123 | 0.04% | 138 / 146, 9.9 |
| 2 | `kill-active` | First | 0.903 | 400, 4,910, 5,517, 0 | 111 / 792 / 121 | 0.02% | 138 / 145, 9.3 |
| 2 | `kill-active` | Final | 0.913 | 317, 5,850, 4,785, 0 | 110 / 550 / 121 | 0.01% | 137 / 145, 9.0 |
| 2 | `kill-active` | Baseline | 0.897 | 211, 5,339, 5,211, 0 | 109 / 1,388 / 161 | 0.05% | 166 / 182, 15.0 |
| 2 | `slow-leader` | Final | 0 | | 137 / 145 / 145 | 0.03% | 138 / 147, 9.9 |
| 2 | `slow-leader` | Baseline | 0 | | 186 / 533 / 528 | 0.05% | 167 / 184, 15.2 |
| 2 | `slow-leader` | First | 0 | | 137 / 144 / 144 | 0.04% | 138 / 146, 9.1 |
| 2 | `slow-leader` | Baseline | 0 | | 187 / 514 / 524 | 0.07% | 165 / 176, 15.3 |
| 3 | `slow-site` | First | 0.001 | 0, 1, 0, 0 | 110 / 399 / 119 | 0.19% | 139 / 148, 9.7 |
| 3 | `slow-site` | Final | 0.153 | 1,775, 53, 0, 0 | 110 / 1,068 / 125 | 0.08% | 138 / 147, 9.9 |
| 3 | `slow-site` | Baseline | 0 | | 434 / 800 / 795 | 0.03% | 163 / 174, 15.2 |
| 3 | `slow-leader` | First | 0 | | 137 / 144 / 143 | 0.02% | 137 / 145, 9.1 |
| 3 | `slow-leader` | Final | 0 | | 137 / 145 / 144 | 0.04% | 138 / 146, 9.7 |
| 3 | `slow-leader` | Baseline | 0 | | 183 / 486 / 488 | 0.05% | 163 / 175, 15.4 |
| 3 | `slow-leader` | First | 0 | | 136 / 143 / 143 | 0.02% | 137 / 145, 8.9 |
| 3 | `slow-leader` | Final | 0 | | 137 / 145 / 144 | 0.04% | 138 / 147, 9.6 |
| 3 | `slow-site` | Final | 0.011 | 13, 111, 0, 0 | 113 / 808 / 143 | 0.13% | 140 / 152, 9.9 |
| 3 | `slow-site` | Baseline | 0 | | 438 / 814 / 807 | 0.07% | 173 / 193, 14.7 |
| 3 | `slow-site` | First | 0.003 | 0, 33, 0, 0 | 111 / 1,317 / 119 | 0.04% | 138 / 146, 9.4 |

Machine 1 ran with `--duration 15 --drain-timeout 6`. In each of its runs, 27,000 to 70,000 checkouts failed before the fault, so they compare nothing.

| Failed checkouts, s; stolen | Baseline | First | Final |
| --- | --- | --- | --- |
| `kill-active` | 29.0; 26% | 28.6; 30% | 20.1; 35% |
| `slow-leader` | 25.2; 6% | 20.0; 11% | 18.2; 30% |
| `slow-site` | 29.8; 21% | 20.6; 9% | 9.1; 10% |

`WINDOW_SECONDS=15 WARM_UP_SECONDS=6 benchmarks/checkouts 4000 1` ran once on machine 3, with 0.02% stolen. Added p50 and p99 were 136 and 143 ms for one-step payments, 138 and 146 for confirmations,
and 139 and 147 for saved cards. **Its CPU figures are invalid:** 11, 23 and 141 µs are far below a payment's cost. The subtracted load probably still included compilation after the short warm-up.
