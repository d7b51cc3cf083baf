# Captures and refunds can be pending without a limit

A model-run review recorded this. The brief limits payments in doubt to 10 minutes.

| Case | Result |
| --- | --- |
| Every attempt of a refund is voided | Fixed as far as it can be: the exception comes [within 10 minutes](bug-6.5-schedule-limits.md), and `mark-failed` ends it. |
| It was sent, and the acquirer is down | No fix exists. The run in which the acquirer executed it and the run in which the request was lost look the same. "Approved" is false in one. "Failed" is false in the other, unless a void precedes the cutoff, and a host that is down takes none. |
| It was executed, and the acquirer refuses the inquiry and the void, but serves its list | Fixed: [the list approves it](bug-1.1-stray-settles-at-a-host.md#the-list-decides-a-sale-in-doubt), at a host and at a terminal-capture acquirer. |
| It was sent, the acquirer refuses the inquiry and the void, and no list shows it | No fix exists without a list, for the same reason as in an outage. Repeating the refund could pay twice. It has an exception, which `mark-approved` or `mark-failed` ends. |
| It was never sent, because the acquirer is down or drains | No bug. It is not in doubt, and release 0.2.0 promises to send it "however long that is". Failing it would be possible, and would break programs that rely on that. An alert fires after an hour. |

A terminal-capture acquirer settles only what a batch lists, so there a follow-up in doubt could be failed without a wrong charge. That would turn an outage into refunds that merchants must repeat, against the same promise.

**Check.** A model-run review that had not written these proofs found the one for an acquirer that is down sound, and that the one for a refused inquiry and void ignored the list.

**A refund that a served list lacks** stays pending. Without an age limit its request can still arrive. With one, the absence is a proof only if the list is complete, the host's clock was right, and no delayed close has taken the line off the list.
A list has no line count to check, so the run with an incomplete list looks the same as the run without the refund, and a repetition pays twice in the first. This is a choice of the safe side, not a proof for a host whose list is always complete. No such fix was tried.

**Tests.** `RefusedInquiryTest.decidesARefundThatTheListShowsWithinTenMinutes` was expected to fail before the fix. `decidesARefundThatNeverArrivedWithinTenMinutes` in that class and
`StuckOperationTest.decidesARefundInDoubtWithinTenMinutesWhileItsHostIsDown` are expected to fail.

On real processes, with responses dropped and `reject-recovery`, 80 of 80 refunds at the five acquirers with a list had succeeded about a minute later, and 0 of 89 without the fix. Each was sent once.
