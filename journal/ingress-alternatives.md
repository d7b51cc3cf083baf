# HAProxy in place of the edge

Before making the [edge](edge.md) the default, we measured what HAProxy 2.6 does with the same client: 12,000 payments/s from
40,000 merchants, each with its own HTTP/1.1 pool, no retries and no TLS resumption.

## Conditions

26 virtual machines, joined by tunnels that use their cores, with 60 ms between the sites and 30 ms to everything else. Each site had two 8-core
gateway machines, three 4-core stores and an 8-core load balancer. Four 8-core machines outside the sites ran the front HAProxy, and six the load.

A process could open 20,000 files. So each gateway machine ran four gateways of one loop, and each front machine four HAProxy processes, each with
its own health checks. That inflates the checks' traffic. Site a had an RSA-2048 certificate and site b an ECDSA one, so the direction
of a takeover selected the key. The fault was SIGSTOP for every process of the site, 30 s into the load, which went on for 15 s more. About 48,000
connections were open then, fewer than in a long run. Each row is one run. The generator checked each response, but the ledger was not verified.

| Design | Settings |
| --- | --- |
| TCP, two tiers | The shipped files, extended to eight gateways |
| TCP, one tier | The front HAProxy connects to all gateways. Checks every 500 ms, and two failures close a gateway's connections |
| HTTP | TLS ends at HAProxy, with RSA-2048. HTTP/2 to the gateways, `http-buffer-request`, 20 retries on 503 or after 3 s without a response, checks every 300 ms, and unready gateways as backups so that the incoming site can hold requests |

## Results

| Design | Run | Gap | Errors in 300,000 payments |
| --- | --- | --- | --- |
| TCP, one tier | ECDSA | 3.7 s | 29,810 |
| | RSA | 5.6 s | 25,525 |
| | RSA | 10.5 s | 29,845 |
| | ECDSA, SIGKILL. The previous run's generator was still active | 8.3 s | 55,435 |
| | RSA, with 36,000 retries/s | Not recovered in 15 s | 671,225, retries included; the generator could not send 129,933 of them |
| HTTP | | 4.4 s | 21,231, and 7,544 answers of 202 |
| | | 4.5 s | 17,287, and 8,531 answers of 202 |
| HTTP, checks every second with three failures | | Collapsed before the fault, for an unknown reason | 252,478 |
| | With 36,000 retries/s | Not recovered in 15 s | Not totalled |
| TCP, two tiers | Two runs | Collapsed before the fault, at 6,000 to 10,000/s | |

The two tiers were therefore run at 4,000/s, with 26,000 connections and 100,000 payments:

| Fault | Gap | Errors |
| --- | --- | --- |
| Site frozen, RSA | 4.3 s | 11,256 |
| One gateway frozen | 3.6 s | 1,345, and no timeout. With the released files such requests waited for the merchant's timeout |
| Switchover | 4.5 s; no payment of the gap waited over 2.9 s | 0 |

A further run with ECDSA, and a gateway's SIGTERM under load, gave no result: the generator could not connect when it started.

## What we learned

- In TCP mode every request in flight fails, and so does each one that picks a dead pooled connection. No tuning changes that.
- HTTP mode keeps the connections, and was still not free of errors. The responses that we sampled were HAProxy's own HTML 503, from a moment in which it counted every server as
  down: it cannot hold a request. Its RSA handshakes took 6.5 of 8 cores, on the threads that also run the checks. It cannot wait for a payment in doubt either.
- Two tiers put every packet through one machine, whose tunnel process was at 97% of a core. That limit is the test network's, so the shipped files remain unproven at 12,000/s. The tunnels of
  the front machines were as busy in the storm.
- Closing a site's connections after two failed checks, not three, was a wrong guess. The saturated link failed checks, and merchants lost working connections before any fault. The file is back at three.
- A gateway's liveness is checked on its admin port, because its merchant port closes at the start of a drain.
- Keepalive probes start after 10 s. After 1 s they would detect a dead site sooner, but cost a packet a second for every idle connection. Their effect was not measured separately.

No configuration avoided errors in a site loss, and none survived the storm. The edge is the default, and the TCP files remain for merchants that connect directly.
