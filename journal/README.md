# Design journal

Each file records one decision: the problem, the options with their numbers, and what failed. Its figures are those of its own time;
[Performance](../docs/performance.md) has the current ones. [Status](status.md) has the state of each target and bug, [Leads](leads.md) what is untried, and
[bugs/](bugs/README.md) has one file for each bug. All reviews and tests by hand were model-run.

## Decisions

- [A brief step of all clocks](clock-steps.md)
- [A load generator that connects as merchants do](pooled-load.md)
- [A store's warm-up through real replication](warm-standby.md)
- [A takeover that does not wait for the tail](tail-independent-takeover.md)
- [Acquirer links that outlive a site](acquirer-relay.md)
- [Adaptive weights and timeouts for acquirers](acquirer-weights.md)
- [Admission control](admission-control.md)
- [An export's time is proportional to the stored bytes](export-of-large-metadata.md)
- [An idle cluster, and its start](idle-cost.md)
- [Authorize, then capture](authorize-then-capture.md)
- [Backup and restore](backup.md)
- [Batching in the replicas](replica-batching.md)
- [Before and after 0.4.0](before-and-after.md)
- [Captures and refunds that wait for their acquirer](deferred-operations.md)
- [Changes that wait for the archive](archive-barrier.md)
- [Changing a merchant's id at an acquirer](merchant-id-changes.md)
- [Closing a batch under a backlog of authorizations](close-under-a-backlog.md)
- [Closing a large batch at a distance](closing-at-a-distance.md)
- [Closing, reading and rebuilding a large ledger beside live payments](settlement-close.md)
- [Cold storage](cold-storage.md)
- [Compatibility with existing Stripe integrations](stripe-compatibility.md)
- [Connections and routing](acquirer-routing.md)
- [Copying a tail, and telling slow from dead](tail-reads.md)
- [CPU of the four replicas](replica-cost.md)
- [CPU shares in the integration tests](test-scheduling.md)
- [Credits](credits.md)
- [Currency units](currency-units.md)
- [Customers and saved cards](customers-and-saved-cards.md)
- [Dialect files, opaque ids and routing rules](acquirer-dialects.md)
- [Disputes](disputes.md)
- [Edges in a retry storm](retry-storm.md)
- [Erasure](erasure.md)
- [Funds that an acquirer has not paid](unsettled-funds.md)
- [HAProxy in place of the edge](ingress-alternatives.md)
- [How to resolve payments in doubt](resolution-policy.md)
- [Ids of stored cards](stored-card-ids.md)
- [JIT options](jit-options.md)
- [Keep-alive pools: draining, ticket keys and the overload signal](direct-connections.md)
- [Lease length against false takeovers](lease-length.md)
- [List cursors that skip nothing](list-cursors.md)
- [Measuring failed checkouts](failed-checkouts.md)
- [Merchants in the system shard](merchant-registry.md)
- [Nodes that differ, and rolling upgrades](cluster-settings.md)
- [One mechanism for payments, captures and refunds](operation-protocol.md)
- [One write-ahead journal for each node](journal-layout.md)
- [Parameters without an effect](unsupported-parameters.md)
- [Paying each balance once](payouts.md)
- [Peer transport](peer-transport.md)
- [Pipelined uploads, and reports in ranges](close-in-ranges.md)
- [Polling periods, rounds and the number of loops](polling-periods.md)
- [Power loss and packet loss on separate machines](packet-and-power-loss.md)
- [Publishable keys, the card field and the CVC](browser-access.md)
- [Rebuilding a large replica](rebuild.md)
- [Recovery at an acquirer that only the standby reaches](call-forwarding.md)
- [Refused batches, withheld payments, and refunds that a lost history paid](refused-batches-and-withheld-payments.md)
- [Scaling out, and a large ledger](scale-out.md)
- [Sealed segments](sealed-segments.md)
- [Separate machines](separate-machines.md)
- [Sessions that resume, home loops and fewer probes](edge-sessions.md)
- [Settling when an item is stuck, or when the ledger has lost history](stuck-closes-and-lost-history.md)
- [Shard replication: choices beyond rules R1 to R7](replication-protocol.md)
- [Simulating days of settlement](settlement-simulation.md)
- [Simulators that are not the limit](acquirer-simulators.md)
- [Slow gateways and edges](slow-gateways-and-edges.md)
- [Slow sites and slow leaders](slow-sites-and-leaders.md)
- [Starting a process, and the whole cluster](start-up.md)
- [Storage engine](storage-engine.md)
- [The card networks' decline codes](decline-codes.md)
- [The collapses at 24,000/s were a backlog of the warm-up](cold-start-backlog.md)
- [The edge's and the gateway's cost: a direct path for TLS data](direct-tls.md)
- [The edge](edge.md)
- [The gateway's cost, and pacing](gateway-cost.md)
- [The gateway's request path](gateway-request-path.md)
- [The order in which an edge releases a takeover's backlog](release-order.md)
- [The promises of release 0.4.0](promises-0.4.0.md)
- [The sandbox and the real-process fault tests](sandbox.md)
- [The stores' cache misses and rounds](store-cache-misses.md)
- [The takeover gap at peak](takeover-gap.md)
- [Throughput and latency on one machine](throughput.md)
- [Two commit paths](two-path-commit.md)
- [Two-step PaymentIntents](two-step-payment-intents.md)
- [Webhook delivery](webhook-delivery.md)
- [Webhooks with many endpoints, and beside slow ones](webhook-scale-and-isolation.md)
- [What a client can make a gateway hold](client-limits.md)
- [What a payment writes](payment-storage.md)
- [Cluster format 5](cluster-format-5.md)
- [What operators are told](operator-status.md)
- [What the fixes after 0.2.0 cost together](cost-of-the-fixes.md)
- [What the stand-ins cost](stand-in-cost.md)
- [Who recovers at an acquirer, and in which order](recovery-duty.md)
- [Witness consensus and lease shares](witness-consensus.md)
- [Witness layouts and the replacement of a witness](witness-layouts.md)

## Measurements and reviews

- [A large ledger: generating it, checking it, and bounding memory](large-ledger.md)
- [Code review](code-review.md)
- [Earlier figures](earlier-figures.md)
- [Incident figures](incident-figures.md)
- [Independent audit](independent-audit.md)
- [Long fault runs](fault-campaigns.md)
- [Review as a new user](new-user-review.md)
- [Review of erasure and retention](review-erasure.md)
- [Review of loosened tests, and a second reading of the changes](review-changed-tests.md)
- [Review of payouts, disputes and captures at hosts](review-payouts-and-disputes.md)
- [Review of rebuilds, takeovers and the upgrade](review-recovery.md)
- [Review of recovery and settlement](review-settlement.md)
- [Review of sealed segments](review-segments.md)
- [Review of the checkout and settlement changes after 0.3.0](review-checkout-and-settlement.md)
- [Review of the edge's sessions, the batching and the webhook lookups](review-edge-and-batching.md)
- [Review of the last fixes of 0.4.0](review-0.4.0-fixes.md)
- [Review of the merchant path](review-merchant-path.md)
- [Review of the redesign of history](review-cold-history.md)
- [Review of the relay](review-relay.md)
- [Review of the two-path commit rule and of moves for slowness](review-commit-rule.md)
- [Review of the witness layouts, the early upload, dialects and credits](review-witnesses-and-settlement.md)
- [Review of two-step PaymentIntents, customers and browser keys](review-two-step-and-customers.md)
- [Tests that changed after 0.2.0](review-changed-tests-0.3.0.md)
- [The main job at full size](full-size.md)
- [The testers' scripts on the fixed code](reproduction-runs.md)
- [Where the time goes](where-the-time-goes.md)
