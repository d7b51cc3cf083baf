# Captures and refunds can be pending without a limit

A model-run review recorded this. The brief limits payments in doubt to 10 minutes.

| Case | Result |
| --- | --- |
| Every attempt of a refund is voided | Fixed as far as it can be: the exception comes [within 10 minutes](bug-6.5-schedule-limits.md), and `mark-failed` ends it. |
| It was sent, and the acquirer is down | No fix exists. The run in which the acquirer executed it and the run in which the request was lost look the same. "Approved" is false in one. "Failed" is false in the other, unless a void precedes the cutoff, and a host that is down takes none. |
| It was sent, and the acquirer refuses the inquiry and the void | No fix exists, for the same reason. Repeating the refund would pay twice. It has an exception, which `mark-approved` or `mark-failed` ends. |
| It was never sent, because the acquirer is down or drains | No bug. It is not in doubt, and release 0.2.0 promises to send it "however long that is". Failing it would be possible, and would break programs that rely on that. An alert fires after an hour. |

A terminal-capture acquirer settles only what a batch lists, so there a follow-up in doubt could be failed without a wrong charge. That would turn an outage into refunds that merchants must repeat, against the same promise.

**Check.** A model-run review that had not written these proofs found the one for an acquirer that is down sound, and a hole in the one for a refused inquiry and void. It holds only if the list is
refused too, or there is none. A list shows a refund that was executed, and at a host with an age limit it also proves, after the lag, that one was not. The resolver does not read it.
That fix was not tried. `RefusedInquiryTest.decidesARefundThatTheListShowsWithinTenMinutes` is expected to fail.

**Test.** `StuckOperationTest.decidesARefundInDoubtWithinTenMinutesWhileItsHostIsDown` is expected to fail.
