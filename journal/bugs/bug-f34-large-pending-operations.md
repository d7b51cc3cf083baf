# F34 and H9: large pending operations exhaust every store's heap

**Found.** By a model-run tester, on real processes. With the acquirers answering 5xx, one merchant's payments with 200
KB of metadata ended all four stores, and again at each restart. A review added that refunds in doubt had no limit at
all (H9).

**Cause.** Every replica keeps pending operations in its heap and in its checkpoint. Only their count was limited, and
only for payments.

**Fix.** `DetailQuota`: the leader counts the details of proposed, open and deferred operations beyond 1 KiB each
against 64 MiB for the cluster, and 32 MiB once they are deferred, and refuses the merchant that holds the most before
it proposes. An open capture or refund also counts its payment, which the gateway holds. A capture or refund beyond the
acquirer's recovery capacity is deferred, so that the deferred quota bounds it. Keeping details only in storage was
rejected: it changes what replicas store, and leaves the gateways unbounded.

**Test.** `MerchantBudgetTest`: the two tests of the quota and the one of the recovery capacity failed with the limits
turned off.

**Rerun.** With 384 MiB heaps, 6,000 payments got 252 times 202 and otherwise 503. No store stopped, and 20 of 20
payments of another merchant succeeded afterwards. With 4 GiB heaps and a client that bounds its own memory, 60,029 payments in 75 s
got 252 times 202 and otherwise 503, with the same result. For H9, 4,200 large refunds under 5xx got 506 times 202 and
otherwise 503; no store stopped, at 384 MiB.

**Cost.** One merchant can have about 48 MiB of large metadata open and 24 MiB deferred, and gets 503 beyond it. One new
response status, which a gateway of 0.2.0 answers with 503. No stored format changes.

**Limits.** A store still needs the heap for what 0.2.0 committed before the upgrade. Operations with at most 1 KiB of
details are bounded by the recovery capacity and by the deferred quota of each shard and acquirer, not by the heap.
