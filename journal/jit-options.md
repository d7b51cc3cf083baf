# JIT options

## Problem

Nodes run without the JIT's speculation, so that a takeover does not discard their compiled code
([takeover-gap.md](takeover-gap.md)). That was estimated to cost 13 to 20% of a node. JDK 25 can store method profiles in an
ahead-of-time cache. A cache trained on a takeover might give the compiler the rare branches, and so allow speculation.

## Options

| Name | JVM options of gateways, stores and edges, besides `-XX:CICompilerCount=3` |
| --- | --- |
| Shipped | `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation` |
| Speculation | None |
| Cache | `-XX:AOTMode=on -XX:AOTCache=FILE`. One standby gateway and one standby store wrote the files, with `-XX:AOTCacheOutput`, in a takeover at 20,000/s |
| No branch profile | `-XX:-UseTypeSpeculation -XX:+UnlockDiagnosticVMOptions -XX:-C1ProfileBranches`. No branch then counts as never taken, and intrinsics stay enabled |

## With spare cores

A 32-core virtual machine, 40,000/s over multiplexed connections without edges, then `kill a` without a retry storm. CPU time is
for the 10 s before the fault. In the second run of a row the virtual CPUs waited about 25 s for the host, and otherwise 2 to 3 s.

| Options | Active gateways, µs a payment | Four replicas | Gap |
| --- | --- | --- | --- |
| Shipped | 171, 180 | 177, 178 | 1.72, 1.76 s |
| Speculation | 148 | 153 | 1.79 s |
| Cache | 150, 161 | 153, 168 | 1.67, 1.73 s |
| No branch profile | 154 | 159 | 1.73 s |

Speculation saves 13%, and seemed to cost nothing. That was the wrong conclusion: the compilers ran on idle cores.

## Without spare cores

`taskset -c 0-19 lantern bench takeover --client multiplexed --fault kill --warm-up 28 --duration 18 --storm-start 4 --storm-duration 14`:
12,000/s and 36,000 retries/s through two edges. The runs alternated, and waited under 3 s for the host.

| Options | Gap |
| --- | --- |
| Shipped | 3.8, 4.4, 4.3 s |
| Speculation | 7.9, 6.8 s |
| No branch profile | 7.8, 6.4, 5.9 s |

Branches are therefore not the only traps that matter. The cache was not run in this configuration.

## With the warm-up through real replication

Three gateways and three stores of each site ran side by side, at 6,000 payments/s on a busy machine, in one run. The second row keeps the intrinsics, and gives up a kind of
speculation after its first failure. Compilers' time is for the 3 s after `kill a`, at the new site and the edges.

| Options | Worker loops before the fault, against the first row | Compilers' CPU seconds: gateway, store, edge |
| --- | --- | --- |
| Shipped | | 1.4, 1.0, 0.8 |
| `-XX:PerMethodTrapLimit=1 -XX:PerBytecodeTrapLimit=1` | 3 to 8% less | 2.5, 2.0, 2.9 |
| Speculation | 1 to 7% less | 2.3, 2.5, 3.7 |

In the next 3 s the gateways compiled for 0.3, 3.6 and 4.1 s. Without intrinsics, creating lambdas takes 3.6% of a gateway's loop and 4.4% of a store's, over dozens of call sites.

## Decision

The shipped options stay: 13% of CPU time is not worth 2 to 4 s of gap. The cache saves no more CPU time than speculation does, and its effect
on a tight takeover is unknown. It takes 167 MB, and a two-minute training run on a whole cluster for each build and JDK. A machine
with many idle cores can regain the 13% with `LANTERN_JAVA_OPTS="-XX:PerMethodTrapLimit=100 -XX:PerBytecodeTrapLimit=4 -XX:+UseTypeSpeculation"`.
