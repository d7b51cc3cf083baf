# Funds that an acquirer has not paid

## Problem

A batch was posted as the ledger held it. A charge that the final report lacked showed as `pending` in the API, but its funds were available and a run paid them.
`UnsettledFundsTest` had a run cover 510 where the acquirer had settled 410. A charge that settled with a lower amount was paid in full too.

## Options

| Option | Result |
| --- | --- |
| Refuse a run while such an exception is open | Not built. One line would stop every merchant's payout |
| Debit the merchant when the exception is raised, and credit it later | Not built. The merchant would see two adjustments for a line that only settles a day late, and the debit precedes the batch's settlement |
| Move the funds to a batch id that never settles | **Chosen.** It reuses a resubmission's move, needs no posting, and leaves the sales path alone |

Released funds store their own time of settlement, so each transaction still belongs to the first cut that covers it. A cut's earliest uncovered time includes the oldest withheld charge.

`close-exception` does not say whether the money arrived, so it is refused for such an exception. `mark-failed` releases the funds and takes them back in the same entry.
Leaving them pending for ever was the first idea. It would have kept the record from expiring, and widened the scan of every payout's transactions.

Reading the resubmission showed a second defect. A capture's line names its authorization, so its funds moved with the fee of the authorized amount, and under a reference that no payout listing looked up.

## Related fixes

| Defect | Fix | Rejected |
| --- | --- | --- |
| A won dispute that turned lost was ignored | The loss is a second dispute. A shard skips a page that ends before its cursor, and within a page only the last closing notice changes a closed dispute | Letting any later notice win: a restore of one shard repeats the report for all, and would debit and credit again |
| A refund whose attempt failed after a dispute was sent again | The entry for its next attempt declines it | Voiding a refund that the acquirer has approved. It preceded the notice, like any earlier refund |
| A returned payout went to the same account | The return first marks the account in shard 0. An unchanged account keeps the mark | Clearing it with any change: a repeated import would do that |
| A card paid without its CVC after `incorrect_cvc` | The decline erases the card, and the wrong CVC is kept meanwhile | Only keeping the CVC, which expires after 30 minutes |

## The statement command

The time that the command adds to the admin port's is a cold JVM, which loads 4,900 classes. These are three alternating runs for 8,326 lines, on 32 shared cores with a load average above 100, so only CPU time is usable.

| Client | User and system seconds |
| --- | --- |
| `curl` at the admin port | 0.03 to 0.04 |
| The command with G1 and both compilers | 5.5 to 6.4 |
| With the serial collector and only C1. **Chosen** | 3.3 to 3.4 |
| Also with a dynamic class archive | 2.5 to 2.6, and 6.2 to create it |

By the times at which classes were loaded, in one run of 4.5 s: 0.3 s to reach `main`, 1.35 s for logging and picocli, 1.1 s to read the configuration, and 1.7 s for TLS, the pings and the statement.
No option comes near 1 s, and the archive needs a writable cache, so it was left out.
