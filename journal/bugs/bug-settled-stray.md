# Without `{settled}` in its rows, one settled stray keeps a host draining

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** A single-message sale was duplicated, and the host refused reversals until its cutoff. 150 s after the cutoff the batch was still `draining`, the duplicate was not refunded, and a merchant's refund was pending.

**Cause.** `Rows.toTransaction` reads the missing column as not settled. `Reconciliation.checkLines` counts the line as a voidable stray in every pass, because nothing records that its void was answered with `already_settled`.

**Suggested fix,** not tried. Treat a line as settled once its void has that result, or require `{settled}` under host capture.

**Test.** `SettlementDefectTest.endsTheDrainAfterTheCutoffIfTheListLacksTheSettledFlag`, expected to fail.
