# H10: the duty stayed at a loop without a connection

**Found by.** A model-run review as a lead; a model-run tester of this round showed it.

**How it showed.** An acquirer accepted seven of eight connections. Six sales in doubt got no inquiry.

**Cause.** A gateway reported an acquirer that any loop reached, while the duty belonged to one fixed loop.

**Fix.** `LoopExclusions`, on the control loop, excludes a loop that is disconnected for a second while another is connected. The duty goes to the gateway's next loop. Reporting only the duty's loop to the witnesses was rejected: it would not help a site with one gateway, and would influence takeovers.

**Test.** `AcquirerDutyTest.movesOnlyAwayFromALoopThatStaysDisconnectedBesideAConnectedOne`, which fails without the fix.

**On real processes.** The tester's script passes: six inquiries, and no sale pending.

**Cost.** A check every 250 ms. A move restarts that acquirer's close.
