# Review as a new user

A model-run reader that wrote none of the code tried 0.4.0 from a fresh clone, with only the README and `docs/`.
The deployment guide has [its own record](separate-machines.md).

The machine had 32 cores and a load average of about 130, and its Maven repository was already filled. Each time is from one run.
The sandbox had its own `--base-port` and `--acquirer-lag-scale 0.1`, and the demo ran at 50 payments a second.

## What was tried

| Task | Result |
| --- | --- |
| The README's demo | 10 checks passed, none failed, and 12 were not exercised |
| The README's payment | The build took 166 s, and `dev up` 51 s. After `kill a`, the retry got the same body from site b in 1.5 s |
| Bringing site a back | `restart a` worked, and so did a second `dev up`. A switchover made it active again |
| A two-step payment: a decline, another card, a partial capture and a refund | As documented. So were a saved card, a renewal and the Node example |
| Webhooks | 17 events arrived, each with a valid signature |
| Closing the batches | 11 s, without a difference |
| Payouts | 72.99 USD, the sum of the merchant's charges less its refund. A later run made 464 payouts, which `verify` matched with the bank files |
| `kill a` at 60 payments a second | No error among 7,776 payments. 4 were voided and 65 late, or 1.15 s of traffic. The console's picture is from this run |
| A new acquirer entry | `acquirer test` passed against a simulator, and `acquirer set` changed an existing acquirer's rules |
| The release archive | Built in 172 s. Unpacked elsewhere, its demo passed 10 checks and failed none |

Not run: `bin/test`, `bin/check`, the Java example, the card field, and installing the JDK with micromamba.

## Findings that were fixed

| Finding | Fix |
| --- | --- |
| No page explained one slow payment. The gateways logged its stages, while the manual said that only payments in doubt are logged | [A slow payment](../docs/operations.md#a-slow-payment) |
| The README killed a site and never restarted it | It restarts the site and shows the status |
| The API guide had no short example of a two-step payment, and its test cards were 450 lines below the first payment | A six-line example, with a link |
| The operator's task list lacked closing a batch and paying merchants. The payout example began with setup that a sandbox does not need | A row, and the two commands for a sandbox |
| Nothing said how far a sandbox can try a new acquirer. After `acquirer test`, `verify` failed `NO_SECOND_ATTEMPT` for its three sales | The acquirer guide says both. The checker is right: those sales have no intent |
| The example dialect was refused without a key that its page did not name there | The page names it |
| A wrong dialect or IBAN printed its error twice on one line | Commands print each cause once |
| `--help` gave a sandbox "fewer than 500" ports, and the manual 250 | It is 250 |
| Undefined where first used: third location, standby, failed checkouts, epoch, `INGRESS`, the thirteenth shard, a timeline's `source`, "every promise", "the main job", cluster format 4 | Defined, linked or replaced. The format remains in some reference sections |
| The simulators' modes were in two tables of different sections | One table |
| A statement's dates read as optional | They are required |

## Findings that were only documented, or left

- `ledger show` with a PaymentIntent's id omits its earlier, declined attempts. `ledger export` has them.
- A payment whose acquirer answered after 9 s, beyond the call's timeout, had `Server-Timing: acquirer;dur=0.0`. A client therefore counts that wait as Lantern's.
- Five seconds after `kill a`, the console's exceptions panel showed a raw list of unreachable gateways. Ten seconds later it had recovered.
- The prompt of `acquirer test --card` repeats the option's help, and a timeline has its times only in Unix milliseconds.
- A running sandbox cannot gain a seventh acquirer.
- The archive's README names `bin/test` and `bin/check`, which only a checkout has.
- The API and operations pages each have about 5,000 words, and mix first steps with the behavior of earlier releases.

## The earlier review

An earlier model-run review made over 100 ordinary mistakes, such as wrong options, missing files and malformed requests. These fixes came from it:

| Finding | Fix |
| --- | --- |
| With the standard output on a full disk, `merchant create` lost the only copy of a key and exited with 0 | Commands exit with 1 |
| In the C locale, a merchant's name was stored with replacement characters | An argument that the locale cannot decode is a usage error |
| After `cut-witness a`, commands chose a gateway that did not know the new leaders. `settlement close` took 49.3 s | Clients prefer a gateway with a lease: 4.9 s |
| With all witness disks lost, `lantern status` advised `lantern init` | It names `rebuild-witnesses` first |
| Errors came with stack traces, Java class names or up to 136 lines of options | One or two plain lines |

It found no misreading among 47 variants of a CSV file and 32 of the configuration file.
