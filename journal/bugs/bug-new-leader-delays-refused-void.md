# A new leader delays a refused void by 16 s

**Found by.** The simulator, in 1 of 3,000 schedules, as "a stray is voided before the cutoff". The seed was 302617 on a build shortly before two commit paths landed on the main branch. Later changes have shifted the seeds.

**How it showed.** A host refused the void of a duplicate sale five times, last at 34.3 s, which marked the void as refused. The next attempt was due at 50.3 s.
A takeover started a new term at 45.4 s. The new leader first sent the void at 61.4 s, and the cutoff was at 61.0 s. The duplicate settled, and Lantern refunded it at 63.7 s.

**Cause.** `VoidSender.startTask` waits the longest backoff, 16 s, before the first call for an entry that is marked as refused. That is right for the leader that has just had the refusal.
A new leader starts the same wait again, so two attempts can be 32 s apart, and more with repeated changes of leader.

The commit rule is not involved. The term was installed in 0.15 s, and the wait is the same in release 0.3.0.

**Fix.** Only the leader that has just had the refusal waits. A new leader sends at once, which costs one more call for each refused void and change of leader.
In `HostCloseTest.repeatsARefusedVoidAtOnceAfterATakeover`, the site is lost 16 s before the cutoff. Without the fix 85 duplicates settle, and with it none. It was not run on real processes.
