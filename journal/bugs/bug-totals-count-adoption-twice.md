# A batch's ledger totals counted an adopted line twice

**Found by** a model-run tester. After a restore that lost a close in one shard only, `ledger_net_amount` was 31,279, where the merchants' sum was 20,190.

**Cause.** The shard settled again with another shard's summary, which included its lost lines. Their adoption added them again as [corrections](bug-f18-stale-batch-totals.md).

**Fix.** Each shard stores its own totals when it settles, and the reports add those up.

**Test.** `FinalReportTest.countsNoLineThatAShardLostAfterAnotherStoredTheSummary` fails without it.

**Rerun.** The tester's script printed 20,190 for both.

**Open.** A batch that any shard settled before format 3 keeps its summary. Another tester saw that it then lacks the lines that release 0.2.0 adopted. No test shows that.

**Cost.** A field of format 3.
