# A follower with rare stalls never rejoined

Seed 2551 of the replication schedule, on 80d33121, did not restore its redundancy in 90 s. The only standby store had the whole log of shard 0.
Its simulated disk stalled for about 400 ms every 8.3 s, which is probably each new journal segment. Each stall restarted the leader's ejection, which had
doubled to 16 s. The witnesses did not list the store, because they ignore stalls that rare.

Any follower that stalled once in 16 s could so stay out for good, and a standby's tail would grow to half of its quota. An ejection now ends after 30 s,
and the follower's history is forgotten. The price is the delay of a few more stalls, until the ejection has doubled again.
`TwoPathCommitTest.readmitsAStandbyThatStallsLessOftenThanTheWitnessesList` had an absence of 96 s before the fix. The seed passes with it.
