# The edge's and the gateway's cost: a direct path for TLS data

## Problem

After [the polling periods](polling-periods.md), a payment at 24,000/s from pools cost the edges 88 to 101 µs and the gateways 72 to 81.
The edges' target is 40 µs. An edge's loop spent 30% in the kernel, 12% in BoringSSL, and a fifth in Netty's queues, promises and pooled buffers.
Nearly all of it was cache misses: an edge serves 3,000 requests/s from 13,000 connections, and each request touched about thirty objects of its connection.

## Method

Old and new nodes ran side by side in one cluster, so they shared the load, the machine and its noise. The figures are the
worker loops' CPU time from `schedstat`, divided by each node's own count of responses. A pair is two windows of 6 to 8 s of one run.
The machine is an otherwise idle 32-core virtual machine (AMD EPYC). Responses were checked, and the ledger was not.
The scripts are in `exp/` of commits e37e364c and bac9834b. The second one's baseline is 818c5dae, the same code without these changes.

## Options

| Option | Decision |
| --- | --- |
| Lantern's own record layer, with the keys from BoringSSL | Not built. The JDK's AES-GCM takes 1.5 µs for a card number without a change of key, so a record would cost about what BoringSSL's does. It would also be cryptographic code of our own. |
| Kernel TLS | Not tried. The test machines' kernel does not offer it. |
| An epoll handle of our own for each idle connection | Not built. Netty's read loop has about 5% of an edge, and every close and timeout would need a second path. |
| **The same TLS engine, called directly** | Chosen. `DirectSslHandler` decrypts into one buffer of the thread, and sends from another. The pipeline keeps everything unusual: handshakes, full sockets, partial and pipelined requests. |

## Each change

At 3,000 requests/s for each edge loop, in one run with eight edges:

| Edge | Worker loop, µs a request |
| --- | --- |
| Before | 84.0, 81.4 |
| The direct path, frames parsed in place, a parser of one pass, headers forwarded as lines, and a sweep that skips unchanged connections | 70.7, 69.6 |
| **That, and delayed acknowledgements on links** | **69.3, 68.7** |
| That, and `usleep` in place of `parkNanos` | 69.0, 67.8 |

The parts of the second row were not timed apart. In profiles of a shared machine, writing a response outside the kernel and the engine fell from
11% of the loop to 2%, parsing from 5.8% to 3.6%, and writing to links outside the kernel and the engine from 2% to 0.2%.
`usleep` saves one system call of two, and under 1 µs. That did not justify a foreign function, and it was removed.

**A wrong guess of the last round:** acknowledgements were thought to have under 0.6%. A link carries data in one direction, so the kernel sent an
acknowledgement inside each `recv`. That had 3.3% of an edge's loop and 5.7% of a gateway's, with the acquirers' connections.

| JVM option, on top of the last row | Edge µs, against 69.0, 67.8 | Gateway µs, against 67.2, 64.9 |
| --- | --- | --- |
| Huge pages for `malloc` | 69.0, 67.5 | |
| Default compile thresholds | 68.9, 68.3 | |
| Less inlining and no unrolling, for smaller code | 71.2, 70.0 | 71.2, 68.2 |
| Speculation | 65.8, 65.3 | **59.3, 57.5** |

Only speculation gains, and it stays off for the takeover's sake ([jit-options.md](jit-options.md)). Without it the JIT also drops
intrinsics, so each capturing lambda is a call of the VM, and `Arrays.fill` is a loop over bytes.

With two edges at 10,000 requests/s each, on 12,500 connections each, the same change took a loop from 53.3 and 51.5 µs to **42.9 and 40.5**.

Later changes were measured only together with the above, in the next table: one read buffer for each loop, JSON names that are encoded once, form names
that are looked up whole, no map entry for an HTTP/1.1 call, and an envelope that is built once. Their shares of the profiles had been 1 to 5% each.

## Other requests

Each row is one run with two edges and two gateways of one loop each, and 50 merchants. The figures are the worker loops' µs for each response.

| Traffic; responses a second of each loop | Edge before | After | Gateway before | After |
| --- | --- | --- | --- | --- |
| Sales; 4,000 | 63 | 53 | 82 | 80 |
| Sales, captures, cancellations and refunds (`--lifecycle-share 1`); 5,500 | 70, 66 | 52, 51 | 103, 103 | 101, 94 |
| Saved cards (`--saved-card-share 1`); 4,000 | 66, 69 | 56, 55 | 115, 118 | 112, 116 |
| Sales with 1.9 webhooks each; 4,000 | 66, 61 | 56, 52 | 99, 94 | 95, 87 |
| The gateway's other threads in that run | | | 102, 100 | 92, 88 |

**The edge gains 15 to 25% on every kind of request, and the gateway only 1 to 8%.** A webhook costs a gateway about 50 µs over plain HTTP, so two of them
cost more than their payment. The webhook thread now polls at most every 5 ms, and reuses its parsed URLs and its MAC, which saved a tenth of it.
No run had a refusal or an invalid response. The second run ended with 1,568 operations unresolved at its drain timeout of 3 s, which was too short: a payment and its follow-ups are several calls of up to 2 s in series. A later run of that traffic at 1,000 payments a second ended 7 s after its last payment, with none unresolved.

| Allocation for each sale | Before | After |
| --- | --- | --- |
| Edge | 10.2 KB | 6.9 KB |
| Gateway | 16.4 KB | 14.4 KB |

Those are from the first run. On a shared machine the final edge had about 6 KB, and a gateway with this release's new features about 17.

## Other servers

These ran on the same machine as the last table's runs, with 12,500 connections on one loop. The figures are whole processes' µs a request.

| Server | 3,000/s | 10,000/s | ECDSA handshake, without ML-KEM |
| --- | --- | --- | --- |
| A minimal C forwarder that polls every 2 ms | 35 | 28 | 414 |
| The same with plain epoll | 51 | 43 | 478 |
| nginx as a TLS proxy | 94 | 73 | 538 |

Lantern's figures at 10,000/s in that run were lost to an error of the script. Its edge had 63 µs at 4,000/s in the next run, with its other threads but
without the compilers, and 43 to 48 at 10,000/s on another machine of the type.

## What stands in the way

- **The edge** now spends about 35% in the kernel and 20% in the TLS engine. With eight edges of 3,000 requests/s, even the C forwarder is near the target of 40 µs.
- **The gateway's profile is flat.** No step has over 6%: the response's JSON, the form, the fingerprint, the card, two calls to a shard, and the acquirer's codec.
  Halving it takes flat buffers in place of Protocol Buffers objects through the whole payment client, which the simulator and recovery share. That was not built.
- One run at 120,000/s multiplexed had a p99 of 1.3 s and 2,457 refusals in 23 s, with gateways at 76 µs and stores at 88. The host withheld 7% of the time, so the cause is open.

## Handshakes

The target was half of an ECDSA handshake's 0.54 ms, and half of RSA's 0.95 ms on processors with AVX-512 IFMA. **Both are missed.**
Side by side at 1,200 connections/s, a whole connection with its first request took 585 to 654 µs before, and 575 to 598 after. RSA was not measured.

| Share of an ECDSA handshake with X25519MLKEM768, on a shared Xeon | % |
| --- | --- |
| ML-KEM-768, in BoringSSL's portable C | 23 |
| X25519 | 17 |
| The signature | 6 |
| The rest of BoringSSL: key schedule, transcript, tickets | About 15 |
| Accepting, Netty, system calls, the move between threads, and the first request | About 39 |

BoringSSL alone takes more than half, so no change of Lantern's code can reach the target.

- Netty's native library can be built against AWS-LC, which has vectorized ML-KEM and X25519, but that build is not published. Lantern would have to build and patch a TLS library itself.
- RSA needs eight signatures at once to gain more from IFMA (121 µs each, against 455). No library for the JVM was found that does that.
- Preferring X25519 alone in a storm would save about 170 µs. Anyone who can cause a storm could then remove the post-quantum protection, so it was not built.
- Running the handshake without Netty's delegated task **crashed the JVM** in the callback that signs with an RSA key. It had about 2%, and the task stays.
- Netty compressed the certificates with zlib at each handshake, for clients that offer it. That is now off.
- A ClientHello with a post-quantum key share takes two TCP segments. If they arrived in two reads, the session was not resumed. The edge now waits for the whole record.
