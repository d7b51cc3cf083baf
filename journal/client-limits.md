# What a client can make a gateway hold

## Problem

Two requests without an API key ended a gateway. One HTTP/2 header name, `:%2000000000%`, was used as
a format string by Netty 4.2.21. And 12,000 connections with 48 KB of a body each filled a 512 MB heap,
because the budget of 128 MiB a loop ignored connections under 64 KiB and did not depend on the heap.

Listing everything that a connection retains found more than the two reports:

| Holder | Size for one connection | Counted before |
| --- | --- | --- |
| A partial body under 64 KiB | 64 KB | Counted, never refused |
| Decoded pipelined requests | About 900 requests from one read | No |
| A head of 5,000 empty headers | About 600 KB of objects, estimated | No |
| A partial TLS record or ClientHello | 17 KB in Netty, and as much in BoringSSL | No |
| HPACK tables, an unfinished header block, the table of streams | Tens of KB | No |
| Headers on the admin port | 380 KB, on each of 512 connections | No |

## Options

| Option | Why not, or why |
| --- | --- |
| Refuse every partial request once the budget is full | Java's and Python's clients send the head and the body in separate writes, so the holders would lock them out. |
| Charge every connection its worst case, about 100 KB | 100,000 idle connections would need a heap of 50 GB. |
| Measure each holder, and close the largest at the limit | Chosen. A prompt client holds about 1 KB for microseconds, so it is the last to go. |

Pipelined requests now stay undecoded. The meter follows TLS record boundaries itself, because BoringSSL
takes a partial record out of Netty's buffer, where nothing could measure it.

## Netty's HTTP/2 layer

Merchants are served by Netty's connection layer again. The hand-written one had gained 5% in a confounded
comparison, and lacked limits that Netty's has. It remains for the acquirer connector and the stand-ins,
whose peers are not anonymous. Three limits are ours, because Netty has none: SETTINGS frames, the size of the
encoder's table, and the stream limit for a client that never acknowledges it.

## Card numbers in the heap

A dump of live objects showed the fingerprint's input buffer, with the number and expiry. The HTTP/2 connector's frame
buffer and Jackson's pooled buffers keep their last content too, with the CVC. Each is now zeroed or not pooled, and
`GatewayMemoryIT` searches a dump. Its first version failed on `5555555555554444`, which is a constant of the test cards.

## Dependencies

Netty 4.2.22, Jackson 3.3.1, Protocol Buffers 4.37.1, RocksDB 11.14.0, Bouncy Castle 1.87, Agrona 2.7.2 and Logback 1.6.10
were the newest stable releases. The makers' advisories could not be opened from the build machine. Other projects' upgrade
notes and a diff of Netty's HTTP/1.1 sources show fixes for request smuggling and unbounded memory; the smuggling fix
in 4.2.22 concerns `HttpObjectAggregator`, which the merchant server does not use. jqwik and stripe-java, which only tests use, keep their versions.
