# 6.7: the audit excused too much, and is lighter than the brief

**Found by** a model-run review of a7cef10. The checks are narrower now. The load is unchanged.

| Excuse or omission | Now |
| --- | --- |
| A request that an edge held and then answered counted as served | Over 3 s of waiting for anything but the acquirer or the client's own queue counts toward the 30 s |
| Any step restarted the 30 s, even a wait or a close | Waits, closes, backups and acquirers' modes do not |
| A call in flight at the next fault was left out | An unanswered one is left out only if no edge protects it |
| Errors for 30 s after the loss of an edge | Only until that edge has restarted |
| Errors for 30 s after an outage of both sites or the witnesses | Stays: the edges hide only a takeover |
| A decline of a partial approval, and a lost authorization that was also canceled | Stay: both are documented |

The audit also follows format 3: it waits for that format in an upgrade, decides suspended refunds after a restore, and takes `request_already_succeeded` for an adopted capture's success.

**Test.** Four more planted violations, one for each narrower rule. All 55 were detected.

**On real processes.** One run at 60/s, with the loss of an edge, a restore and the final loss of a site, had 7,958 payments. Six captures failed two checks, because the audit did not yet know
`request_already_succeeded`. With that correction every check of the same record passed. No refund was suspended in it, so that step's two commands have not run.

**Not tried.** More than 1,000/s, a client without its limits on retries and handshakes, separate machines, real power loss, and cutoffs without a restart between them.
An episode also still ends while its requests are only held, so its repair can shorten such an outage.

**Cost.** None.
