# Bugs

Each file has the cause, the fix and its cost. [Known issues](../../docs/known-issues.md) lists what is still open.

- [1.11, 2.4 and 4.4: what a restore cannot recover](bug-1.11-unrecoverable-data.md)
- [1.12: rebuilt witnesses ignored an older release's log](bug-1.12-rebuild-during-upgrade.md)
- [1.13 and 2.2: the upgrade from 0.1.0](bug-1.13-currency-units-of-0.1.0.md)
- [1.14: two locations with the same wrong clock are believed](bug-1.14-two-wrong-clocks.md)
- [1.15: one location's wrong clock expired authorizations while a site was down](bug-1.15-restart-without-agreed-time.md)
- [1.2: the search misses approvals at an acquirer without a list](bug-1.2-gap-search-limit.md)
- [1.3: a retry could repeat a lost follow-up before the search resumed](bug-1.3-search-resumes.md)
- [1.4: a retry repeats a lost payment unless its key is adopted](bug-1.4-retry-without-key.md)
- [1.5: a refund that had failed in the gap was paid](bug-1.5-failed-refund-paid.md)
- [1.6: `refund_unresolved` invited a second refund too early](bug-1.6-voided-refund.md)
- [2.1: a follow-up of a lost payment got a final `resource_missing`](bug-2.1-lost-payment-missing.md)
- [2.3: rebuilt witnesses forgot the check values of the keys](bug-2.3-forgotten-keys.md)
- [2.6: an edge's replay is visible on webhook endpoints](bug-2.6-endpoint-replay.md)
- [2.7: pending or failed payments under overload](bug-2.7-late-intents.md)
- [2.8: the status misled about a cut witness and a wrong shard count](bug-2.8-misleading-status.md)
- [2.9: an adopted authorization delayed the expiry of later ones](bug-2.9-adopted-expiry.md)
- [3.11: one shard's tail kept every shard's journal](bug-3.11-shared-segments.md)
- [3.3 and 3.6: what waits for an operator after a gap](bug-3.3-waits-for-operator.md)
- [3.4: a refund that the operator ordered was withheld again](bug-3.4-repeated-gap.md)
- [3.7: an export could fill its source's disk](bug-3.7-export-fills-disk.md)
- [3.9: an unknown ISO 8583 field closed the connection](bug-3.9-unknown-iso-field.md)
- [4.1: a few addresses without an API key take every connection](bug-4.1-connection-flood.md)
- [4.2: a few merchants fill the deferred queue for all](bug-4.2-deferred-quota.md)
- [4.4: an archive did not identify its cluster](bug-4.4-foreign-archive.md)
- [4.5: documented weaknesses](bug-4.5-documented-weaknesses.md)
- [5.11: takeover gaps of 4 to 7 s](bug-5.11-takeover-gap.md)
- [5.12: an acquirer that declined everything kept its weight](bug-5.12-declining-acquirer.md)
- [5.13: held inquiries exceeded a distant acquirer's limit](bug-5.13-held-inquiries.md)
- [5.14: a standby with slow disks never replaced a lost site](bug-5.14-slow-standby.md)
- [5.1: a stale standby refuses payments for over 30 s](bug-5.1-stale-standby.md)
- [5.2 and 5.10: a retry storm exhausts the TLS handshakes](bug-5.2-5.10-handshake-overload.md)
- [5.3: repeated takeovers fill the acquirers' caps](bug-5.3-repeated-takeovers.md)
- [5.4: refusals outlast 30 s without spare CPU time](bug-5.4-no-spare-cpu.md)
- [5.5, 5.6 and 6.2: overload delays small merchants, and its tests were loosened](bug-5.5-5.6-6.2-admission-limits.md)
- [5.7: a saturated gateway causes false takeovers](bug-5.7-false-takeover.md)
- [5.8: well-behaved clients get resets from an edge](bug-5.8-connection-resets.md)
- [6.10: what was never tested, or not again after a fix](bug-6.10-never-tested.md)
- [6.12: `lantern verify` understated an outage](bug-6.12-verify-understates-outage.md)
- [6.1: `TakeoverIT` failed now and then](bug-6.1-takeover-test.md)
- [6.6: the simulator's campaigns and blind spots](bug-6.6-simulator-blind-spots.md)
- [6.7: the audit excused too much, and is lighter than the brief](bug-6.7-light-audit.md)
- [6.8: the sandbox hid the duplicates that `c` approves](bug-6.8-easy-duplicates.md)
- [6.9: tests that CI skips, or that permitted violations](bug-6.9-skipped-tests.md)
- [`add-store` accepted a store that another store's file lacked](bug-add-store-unknown-name.md)
- [`backup run --once` left an archive with a gap](bug-archive-once-gap.md)
- [`backup run --once` took a restarted store for the leader](bug-archive-from-restarted-store.md)
- [`Http2LimitsTest` failed now and then](bug-http2-limits-test-race.md)
- [`init` replaced the authority's key when `ca.crt` was missing](bug-init-replaces-authority-key.md)
- [`StaleSiteTakeoverTest` depended on the size of a random tail](bug-stale-site-test-tail.md)
- [`void` refunded a lost charge that the lost history had refunded](bug-lost-stray-refund-repeated.md)
- [A batch's ledger totals counted an adopted line twice](bug-totals-count-adoption-twice.md)
- [A batch's ledger totals were stale](bug-f18-stale-batch-totals.md)
- [A capture in doubt was never inquired about again](bug-rejected-repetition-ends-inquiries.md)
- [A capture that failed in the gap was sent again, and hid its replacement](bug-failed-capture.md)
- [A capture that the network duplicated was declined, and settled](bug-duplicated-capture-declined.md)
- [A capture that took effect got a final 402](bug-f01-in-doubt-capture-declined.md)
- [A captured duplicate was voided once its twin was adopted](bug-captured-duplicate-voided.md)
- [A close can miss its cutoff](bug-5.9-close-misses-cutoff.md)
- [A connection that answered only echoes was kept for ever](bug-connection-answers-only-echoes.md)
- [A damaged version field kept the archiver from starting](bug-archive-damaged-version.md)
- [A declined capture was approved because its repetition was a duplicate](bug-declined-capture-approved-as-duplicate.md)
- [A declined reversal counted as a completed void](bug-declined-reversal.md)
- [A delayed close settled a skipped batch twice](bug-1.7-skipped-batch.md)
- [A distant acquirer's round trip was underestimated](bug-round-trip-underestimated.md)
- [A failed or duplicate sale settled at a host](bug-1.1-stray-settles-at-a-host.md)
- [A failing batch status call blocked the whole close](bug-f07-batch-status-blocks-close.md)
- [A first response had Idempotent-Replayed](bug-first-response-marked-replayed.md)
- [A follower with rare stalls never rejoined](bug-follower-ejected-for-good.md)
- [A host without an age limit paid a refund twice](bug-1.8-refund-paid-twice.md)
- [A JSON reversal never named the card](bug-json-reversal-omits-card.md)
- [A late drain voided no duplicate](bug-f04-late-drain.md)
- [A line that a close left out was lost with the report](bug-omitted-line-without-report.md)
- [A line that a delayed close had left out got no exception](bug-omitted-line-of-a-delayed-close.md)
- [A line that the acquirer left out waits for an operator](bug-1.10-omitted-line.md)
- [A long-refused void was not repeated before a host's cutoff](bug-refused-void-skips-drain.md)
- [A lost refund could not be adopted while its payment's capture was deferred](bug-refund-behind-pending-capture.md)
- [A lost response made a host's batch count as recovered](bug-lost-close-response.md)
- [A lost sale was refunded twice after a second restore](bug-late-void-refunds-twice.md)
- [A move of the duty during a host's outage canceled its drain](bug-f05-drain-waits-for-host.md)
- [A new leader delays a refused void by 16 s](bug-new-leader-delays-refused-void.md)
- [A new site authenticated with stale API keys](bug-stale-api-keys-after-takeover.md)
- [A node that returned after an adoption lost its newer log](bug-late-survivor.md)
- [A peer could create a link for each loop index that it claimed](bug-peer-loop-index.md)
- [A pending capture or refund had no open exception](bug-3.1-capture-without-exception.md)
- [A poll from an id that no list had shown skipped items](bug-2.5-unlisted-cursor.md)
- [A postponed adoption can miss the next batch](bug-postponed-adoption.md)
- [A refund that got a final 400 was paid](bug-f02-refused-refund-paid.md)
- [A refund without an amount returned too little](bug-full-refund-during-pending-refund.md)
- [A refused upload blocked the voids of duplicates](bug-f12-refused-upload-blocks-voids.md)
- [A request body left after the lease had ended](bug-late-flow-controlled-body.md)
- [A restarted leader applied the refund limit of 0.1.0](bug-f19-restarted-leader-refund-limit.md)
- [A sale failed and settled while its inquiry was queued](bug-queued-inquiry.md)
- [A shard that the active site had lost entirely needed a takeover](bug-emptied-site-needs-takeover.md)
- [A stalled `ledger export` blocked its gateway's shutdown](bug-stalled-export-blocks-shutdown.md)
- [A step of a host's own clock defeated its age limit](bug-host-clock-step.md)
- [A switchover waited for the deferred backlog](bug-f53-switchover-deferred-backlog.md)
- [A witness that outlived a restore halted the restored stores](bug-old-witness-view-after-restore.md)
- [A witness with a full or hung disk was reported as healthy](bug-witness-disk-failure.md)
- [Adding an acquirer reopened every old gap](bug-added-acquirer-reopens-gap.md)
- [After a recovery, a refund at a retired acquirer got 503 without end](bug-retired-acquirer-after-recovery.md)
- [After a restore, a sale joined a batch that was already closed](bug-sale-joins-closed-batch.md)
- [An acquirer's first cutoff, if missed, caused no close](bug-f13-first-missed-cutoff.md)
- [An approval of less than the amount was posted in full](bug-h12-smaller-approval.md)
- [An edge held the 202 of a deferred refund for 10 s](bug-f55-deferred-refund-at-edge.md)
- [An edge passed on the new site's first 503](bug-edge-refusal-after-hold.md)
- [An adopted, rebuilt journal made a base that the standby lacked](bug-rebuilt-journal-base.md)
- [An error showed the admin token](bug-admin-token-in-error.md)
- [An incomplete read of a final report charged twice](bug-incomplete-report-read.md)
- [An invalid request under a used key got no idempotency error](bug-reused-key-with-invalid-parameters.md)
- [An old witness disk undid `rebuild-witnesses`](bug-rebuilt-witness-state.md)
- [Captures and refunds can be pending without a limit](bug-3.5-pending-follow-ups.md)
- [Contradictions in the manual](bug-contradictions-in-the-manual.md)
- [F10: a store joined with another cluster's data directory](bug-f10-foreign-directory.md)
- [F11: an acquirer's HTTP/2 limits failed valid payments](bug-f11-http2-limits.md)
- [F14 and H3: a former gateway's webhook progress loses events](bug-f14-late-webhook-progress.md)
- [F15: a paused gateway undoes a later update of an endpoint](bug-f15-stale-endpoint-update.md)
- [F16: an endpoint's update ignores its idempotency key](bug-f16-endpoint-update-key.md)
- [F21: a second import deleted the first one's API keys](bug-f21-concurrent-import.md)
- [F22: a release during the replay erased the gap](bug-f22-early-release.md)
- [F23: `adopt-survivors` took a stale log](bug-f23-stale-survivor.md)
- [F24: a repeated `adopt` dropped its key](bug-f24-repeated-adopt.md)
- [F25 and H7: a close, or an operation in doubt, made keys unadoptable](bug-f25-closing-batch-blocks-keys.md)
- [F26 and H11: exceptions named a deferred refund by its attempt's id](bug-f26-deferred-refund-id.md)
- [F27: a lost hold hid the gap at an acquirer without a list](bug-f27-lost-hold-hides-gap.md)
- [F28: `adopt` refused approvals that followed several lost skips](bug-f28-lost-holds-block-adopt.md)
- [F29: rebuilt witnesses left a tail that the standby could not use](bug-f29-rebuild-moves-base.md)
- [F30: a second restore reused a lost merchant's id](bug-f30-merchant-id-reused.md)
- [F31: the retry of an adopted payment got `resource_missing`](bug-f31-lost-payment-method.md)
- [F32: a restore of an intact archive halted](bug-f32-restore-crash.md)
- [F33: `adopt-survivors` never ended on a tail that no store reached](bug-f33-unreachable-tail.md)
- [F34 and H9: large pending operations exhaust every store's heap](bug-f34-large-pending-operations.md)
- [F35: one merchant's refund lists cause takeovers](bug-f35-refund-lists.md)
- [F36 and H8: large responses fill the connection that payments share](bug-f36-large-responses.md)
- [F37: waiting requests exhaust an edge's heap](bug-f37-edge-pending-responses.md)
- [F38: abandoned requests disabled an admin port](bug-f38-admin-port-leak.md)
- [F39: a comment in the configuration halted every node](bug-f39-yaml-halts-nodes.md)
- [F3: an ISO response decided another payment](bug-f03-iso-response-identity.md)
- [F40: a rebuilt leader could not refill a log replica](bug-f40-log-replica-rejoin.md)
- [F41: a follower's hung disk kept the leaders from trimming](bug-f41-hung-follower.md)
- [F42: a resumed rebuild installed a damaged file](bug-f42-resumed-rebuild.md)
- [F43: a failed DNS lookup was kept for ever](bug-f43-acquirer-dns.md)
- [F44: one broken link stops half of all webhooks](bug-f44-isolated-gateway-webhooks.md)
- [F45: a webhook's 200 with a slow body or large headers counts as a failure](bug-f45-webhook-status.md)
- [F46: a key that was not the certificate's passed the health check](bug-f46-mismatched-key.md)
- [F47: rolling back a half-added acquirer stopped every gateway](bug-f47-half-added-acquirer.md)
- [F48: a witness with a new name never joined](bug-f48-witness-replacement.md)
- [F49: a wrong clock at the third location stopped all payments](bug-f49-wrong-clock-tls.md)
- [F50: a node with a blocked stderr did not halt](bug-f50-halt-on-blocked-stderr.md)
- [F51: `add-store` never returned while a store was lost](bug-f51-add-store-hangs.md)
- [F52: a witness with an unreadable state file never started](bug-f52-unreadable-witness-file.md)
- [F54: a deleted endpoint keeps receiving its queued events](bug-f54-deleted-endpoint.md)
- [F56: a change of `replicas_per_site` was ignored](bug-f56-replicas-per-site.md)
- [F57: commands failed during a rotation of the admin token](bug-f57-admin-token-rotation.md)
- [F58: `merchant import` misread four kinds of file](bug-f58-csv-misread.md)
- [F59: simultaneous `init` commands left unusable certificates](bug-f59-concurrent-init.md)
- [F60: large HTTP/2 headers break the connection](bug-f60-http2-large-headers.md)
- [F61: archive names took the locale's digits](bug-f61-locale-digits.md)
- [F62 and F63: the status said "served" while every payment failed or hung](bug-f62-f63-status-says-served.md)
- [F64: the deferred backlog was not shown](bug-f64-deferred-backlog-hidden.md)
- [F66: a payment's timeline misdescribed a rejection and a deferred refund](bug-f66-timeline-labels.md)
- [F67: a frozen site exhausted the link proxy's descriptors](bug-f67-link-proxy-descriptors.md)
- [F8: acquirer duties followed each gateway's own file](bug-f08-acquirer-duty-by-index.md)
- [F9: a refund that raced a retirement was never paid](bug-f09-refund-races-retirement.md)
- [H10: the duty stayed at a loop without a connection](bug-h10-duty-on-disconnected-loop.md)
- [H4: a gateway that missed a recovery hold keeps lost endpoints](bug-h4-missed-recovery-hold.md)
- [Inquiries timed out in the sender's buffer](bug-buffered-calls-time-out.md)
- [Large deferred refunds stop payments at healthy acquirers](bug-deferred-details-block-payments.md)
- [Large records stopped the close at every terminal-capture acquirer](bug-large-records-stall-close.md)
- [Limits and leads of replication that were left](bug-replication-limits.md)
- [One acquirer's response decided another acquirer's payment](bug-late-result-of-another-acquirer.md)
- [One acquirer's settlement could stop for good](bug-3.2-stuck-settlement.md)
- [One merchant's webhook retries delay every new event](bug-webhook-retries-starve-events.md)
- [Refund events were listed against the order of their totals](bug-f20-refund-event-order.md)
- [SIGTERM left deferred attempts in doubt](bug-sigterm-deferred-attempts.md)
- [Six faults of the operator's tools](bug-operator-tool-leads.md)
- [Slow disks at the active site caused no takeover](bug-slow-site-disks.md)
- [Small leads of a model-run review](bug-small-leads.md)
- [The archiver retried for ever on a cluster that was behind it](bug-archiver-lost-entries.md)
- [The archiver stopped copying after a token rotation or a store's new address](bug-archiver-keeps-old-settings.md)
- [The archiver stored another cluster's snapshot](bug-archive-takes-foreign-snapshot.md)
- [The close failed sales that a host had settled](bug-f06-void-after-host-cutoff.md)
- [The copy of a rejected request was never voided](bug-1.9-duplicate-not-voided.md)
- [The lookup by key missed a key that was sent as Latin-1](bug-f17-latin1-key-lookup.md)
- [The retry of an adopted capture got a final error, although the customer was charged](bug-adopted-capture-retry.md)
- [The SDK test got 503 beyond its retries](bug-6.11-sdk-test-busy.md)
- [The settlement schedule's time limits had been raised](bug-6.5-schedule-limits.md)
- [The simulator's checker excused much around a gap](bug-6.3-gap-excuses.md)
- [The simulator's checker excused strays that the close let settle](bug-6.4-checker-excuses.md)
- [Transaction ids of 64 bits broke both connectors](bug-transaction-ids-of-64-bits.md)
- [Two figures for operators were wrong](bug-settlement-figures.md)
- [Y17: a merchant key of the type RSA-PSS was refused](bug-y17-rsa-pss-keys.md)

## Since 0.4.0

- [A SetupIntent left its card unbound](bug-F153-setup-intent-leaves-card-unbound.md)
- [A candidate that had skipped its tail waited for a read that it had given up](bug-fetch-waits-for-abandoned-read.md)
- [A deleted customer's card keeps its number (open)](bug-F152-card-bound-during-deletion.md)
- [A dialect without the JSON document never reads the host's clock](bug-dialect-host-clock.md)
- [A merchant that a restore lost is paid twice](bug-recreated-merchant.md)
- [A relay that keeps stalling keeps getting payments](bug-slow-relay.md)
- [A standby that does not know a new witness passes the health check, and cannot take over](bug-old-witness-list.md)
- [After the fix of F116, no merchant was paid while cold storage was down](bug-F116-payout-run-needs-cold-storage.md)
- [After the fix of F155, a failed attempt erased a card that another one had approved](bug-F155-concurrent-attempts-and-copies.md)
- [After the fix of F155, a replayed decline erased another card](bug-F155-replayed-decline-erases-another-card.md)
- [An archiver that had stopped for lost entries resumed, and deleted them](bug-stopped-archiver-resumes.md)
- [F101: Stores deleted the last copies of segments after `rebuild-witnesses`](bug-F101-rebuilt-witnesses-delete-segments.md)
- [F102, second part: `retire-site` discarded the journal that the remaining site needed](bug-F102-retire-site-discards-needed-tail.md)
- [F102: An empty standby store joined without a segment, and the journal that could reproduce it was trimmed](bug-F102-empty-store-joins-first.md)
- [F103 and F108: a cold object that could not be read counted as a copy](bug-F103-unreadable-cold-object.md)
- [F104: After `rebuild-witnesses` with rebuilt stores, new approvals existed at one site only](bug-F104-rebuilt-journal-after-rebuilt-witnesses.md)
- [F105: an archive without a segment was reported as complete](bug-F105-archive-lacks-segment.md)
- [F106: A suspended replica reported that it missed no segment](bug-F106-suspended-replica-reports-whole.md)
- [F107: A replica with a wrong segment digest could lead and supply snapshots](bug-F107-diverged-replica-keeps-serving.md)
- [F111: a host's batch with lower totals was paid in full without its report](bug-F111-host-lower-totals-paid.md)
- [F111: sales that the host never captured were paid out](bug-F111-uncaptured-sale-paid.md)
- [F112: a refund was paid twice at a host that only acknowledges reversals](bug-F112-acknowledged-void-pays-refund-twice.md)
- [F113: an update dropped the card option `capture_method=manual`](bug-F113-card-option-dropped.md)
- [F114: `Stripe-Context` was ignored](bug-F114-stripe-context-ignored.md)
- [F115: imports ignored headings in silence](bug-F115-import-ignores-headings.md)
- [F116: an account that had returned a payout was paid again](bug-F116-returned-account-paid-again.md)
- [F117: a dispute prevented the adoption of a lost refund](bug-F117-dispute-blocks-refund-adoption.md)
- [F121: at the target rate, sales at hosts silently became single messages](bug-F121-sales-become-single-messages.md)
- [F124: a charge that an upload had omitted was refunded](bug-F124-rejected-charge-refunded.md)
- [F124: an uncollected charge could be refunded, and a short settlement was paid in full](bug-F124-uncollected-charge-refunded.md)
- [F124: the refund of a settled sale waited for an operator](bug-F124-settled-sale-refund-blocked.md)
- [F131: A failed capture of an expired payment halted every store](bug-F131-expired-payment-halts-stores.md)
- [F132: A dispute during an expiry lost its payment](bug-F132-dispute-during-expiry.md)
- [F133: After `--forget-keys`, one webhook halted every gateway](bug-F133-forget-keys-halts-gateways.md)
- [F139: a few rate-limited captures starved all captures of a host](bug-F139-throttled-merchant-starves-captures.md)
- [F139: a host that rate-limits captures got a quarter of its limit](bug-F139-rate-limit-starves-captures.md)
- [F140: A payment that saved a card needed its customer's cold segment](bug-F140-new-payment-needs-cold-segment.md)
- [F141: replacing the certificate authority stopped every payout run](bug-F141-authority-stops-payouts.md)
- [F148: Any download kept a store out of the in-sync sets](bug-F148-downloads-keep-store-out.md)
- [F151: a redacted card could be attached, and paid again](bug-F151-redacted-card-attached.md)
- [F152: card numbers and personal data outlived their erasure, and `erasure check` passed](bug-F152-data-outlives-erasure.md)
- [F153: after a declined verification, a card paid for another customer](bug-F153-declined-verification-unbound.md)
- [F154: redacting a card erased the data of the payment that brought it](bug-F154-card-redaction-erases-payment.md)
- [F155: a stored card paid without its CVC](bug-F155-card-pays-without-cvc.md)
- [F156: a filtered list of balance transactions skipped items](bug-F156-filtered-list-skips-items.md)
- [F158: an idempotency key became a formula in a spreadsheet](bug-F158-formula-after-semicolon.md)
- [F165: `import-billing` refused the file that `merchant import` recommends it for](bug-F165-import-billing-refuses-merchant-file.md)
- [F173: the example shop charged twice, and the card field could hang](bug-F173-example-shop-and-card-field.md)
- [F182: A log replica that left an in-sync set lost its deltas](bug-F182-excluded-log-replica-loses-deltas.md)
- [F183: The witnesses replaced a candidate that was installing its delta](bug-F183-installing-candidate-replaced.md)
- [Gaps that the last testers found in the fixes of 0.5.0](bug-gaps-in-the-late-fixes.md)
- [No takeover completes while a replaced witness leads and another has the previous file](bug-half-replaced-witness.md)
- [Restarted witnesses move the epoch for slowness again within 10 minutes](bug-restarted-witness-move-interval.md)
- [Settlement seed 811 fails "every approval settles"](bug-settlement-seed-811.md)
- [Updating one field of an address or of `shipping` erases the others](bug-nested-update.md)
- [Without `{settled}` in its rows, one settled stray keeps a host draining](bug-settled-stray.md)
- [`import-profiles` stores `#N/A` as a merchant id](bug-spreadsheet-errors.md)
- [`merchant import` on a full disk drops the plans and bank accounts](bug-import-full-disk.md)
