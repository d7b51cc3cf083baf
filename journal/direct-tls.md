# The edge's and the gateway's cost: a direct path for TLS data

## Problem

After [the polling periods](polling-periods.md), a payment at 24,000/s from pools cost the edges 88 to 101 µs and the gateways 72 to 81.
The edges' target is 40 µs. An edge's loop spent 30% in the kernel, 12% in BoringSSL, and a fifth in Netty's queues, promises and pooled buffers.
Nearly all of it was cache misses: an edge serves 3,000 requests/s from 13,000 connections, and each request touched about thirty objects of its connection.

## Method

Old and new nodes ran side by side in one cluster, so they shared the load, the machine and its noise. The figures are the
worker loops' CPU time from `schedstat`, divided by each node's own count of responses. A pair is two windows of 6 to 8 s of one run.
The machine is an otherwise idle 32-core virtual machine (AMD EPYC). Responses were checked, and the ledger was not.
The scripts are in `exp/` of commits e37e364c and ae682bac.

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

## Handshakes

The target was half of an ECDSA handshake's 0.54 ms, and half of RSA's 0.95 ms on processors with AVX-512 IFMA. **Both are missed.**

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
