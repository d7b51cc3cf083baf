# Power loss and packet loss on separate machines

## Questions

One machine cannot answer these. Its kernel emulates no packet loss, the sandbox's link proxy hides the round trip from TCP,
and a killed process keeps its unsynced writes.

1. At an MTU of 1,500 and 12,000 payments/s, what does 1% loss between the sites add to p99, with BBR and with CUBIC? The target is one round trip.
2. Does the two-path commit rule keep every approval through a power loss of the active site, and of everything?
3. With the `spread` layout and real delays, what does the loss of the third location cost?

The smallest cluster that carries this rate has about 75 cores: at this MTU a machine's tunnel carries only a few hundred Mbit/s.

## Method

Model-run on a13a5fb6 with the scripts in `benchmarks/hosts`: 23 AMD EPYC virtual machines with 73 cores, for 18 minutes (22 core-hours). Each site had two
gateways, two stores and a witness. The third location had a witness and two log replicas. Four edges, four generators and the simulators were 30 ms from both
sites, which were 60 ms apart. The hosts stole 0 to 49% of a store's CPU time, so latencies are noisy. Each figure is one run of 25 to 35 s.

## 1. Packet loss

12,000 payments/s from multiplexed clients. No run had a failed checkout.

| Between the sites | Added p50, p99 and p99.9, ms | Standby |
| --- | --- | --- |
| BBR, no loss | 162, 323, 394 | In sync |
| BBR, 1% loss | 171, 341, 430 | Not checked; its stores used as much CPU time as without loss |
| CUBIC, no loss | 165, 280, 366 | Not checked |
| CUBIC, 1% loss | 165, 340, 429 | **Removed from the in-sync sets** during the warm-up. The windows of the journal's connections were 6 and 11 packets |

The guess was that loss would show as latency. With CUBIC it did not, because the leaders removed the slow standby: payments went on, with copies only at the log replicas.
Most kernels default to CUBIC, and the test image to BBR, which had hidden this.

Each link now selects BBR for its socket. That code was tested only on a socket; the runs above selected the algorithm for the whole machine.
A tuning step in the manual would have left the default wrong. More connections would divide the rate, but CUBIC needs about 30 of them at this loss (by the Reno formula).

Open: BBR shrinks its window for 200 ms every 10 s unless it has seen its shortest round trip again. That may explain the 43 ms between the lossless rows, but so may the stolen time.

## 2. Power loss

Pooled clients, with captures and refunds. Unsynced writes were dropped.

| Fault | Result |
| --- | --- |
| The active site and its witness, at 6,000/s | 0.97 s of failed checkouts, 41 errors, a gap of 3.0 s |
| Every store at once, and every other node of the three locations within 2.2 s, at 3,000/s | It served again without an operator, in the same epoch |

After a close, `lantern verify` passed its 16 exercised checks on 2,638,107 approvals that merchants had received.

## 3. The third location

It was cut off for 20 s at 6,000 payments/s from pools. No checkout failed, and added p99 over the 35 s was 304 ms.

## Also seen

- One generator started 0.6 s after its scheduled time and refused to run, which lost the second lossless run with BBR.
- After the power loss, `lantern status` said that most requests were refused or pending, when the only traffic was the polling of payments in doubt.
