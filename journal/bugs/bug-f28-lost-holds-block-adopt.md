# F28: `adopt` refused approvals that followed several lost skips

**Found by** a model-run tester: 22 of 22 were refused as "this cluster cannot have issued its reference".

**Cause.** Each term of a hold skipped up to 2^32 sequence numbers, and an adoption allowed a lead of one skip.

**Fix.** A hold [skips once](bug-f22-early-release.md), and an adoption allows a lead of 2^42, which is 1,024 lost recoveries. Some
limit must stay, or one foreign reference could use up a shard's sequence numbers.

**Test.** `GapSearchTest.adoptsASaleThatFollowsSeveralLostSkips`.

**Rerun.** All 30 were adopted.

**Cost.** Format 3.
