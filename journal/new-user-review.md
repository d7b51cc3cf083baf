# Review as a new user

A model that wrote none of the code ran this review. It followed the README and the guides as a
merchant's developer and as an on-call engineer, and made over 100 ordinary mistakes: wrong options,
missing files, a used port, a stopped cluster and malformed requests. The deployment guide has
[its own record](separate-machines.md).

The machine was an 8-core virtual machine whose default `java` was version 17. Its Maven repository
was already filled, so no time here includes downloads. Every time is from a single run.

## What worked as written

| Guide | Run |
| --- | --- |
| README | The demo from a clone of a local git bundle: 88 s with the build. The `curl` example gave the same payment from site b after `kill a`. |
| Demo | `kill a`, `kill b` and `cut-witness a` passed from the archive, unpacked at a path with a space. Ctrl-C on a terminal, during the start and under load, left no process and no directory. |
| API | The ten test tokens, form and JSON bodies, HTTP/1.1 and HTTP/2 at the site and gateway URLs, capture, refund, lists, and the Java and Node examples. |
| Webhooks | An event arrived 80 ms after the payment's response, and `openssl` confirmed its signature. |
| Merchants | 40,000 rows with a title row, semicolons and CRLF. A disabled merchant got 401 half a second after the command returned. |
| Settlement | Close, batches, reconciliation and the three reports. The reports' net amounts add up to the merchant's available balance. |
| Operations | Switchover both ways, retiring and reinstating a wiped site, the recovery hold, rebuilding three erased witnesses, card key rotation. |
| Backup | A restore with one payment in the gap: the cluster refused payments, and `reconcile` listed exactly that payment as `unknown_reference`. |
| Benchmarks | The example of `load`, `cut-witness a` and `verify`, and `bench throughput` at 1,000/s. |
| Monitoring | A running cluster exports the documented metrics. `promtool` accepts the 27 rules, and each has a runbook entry. |

Generated variants of the input files, as editors and spreadsheets save them, found no misreading.
Of 47 CSV variants, 40 were read and 7 invalid ones were rejected with their cause. Of 32
configuration variants, 19 were read and 13 invalid ones were rejected.

## Findings in the product

| Finding | Fix |
| --- | --- |
| With the standard output on a full disk, commands exited with 0. `merchant create` thus lost the only copy of a key silently. | They exit with 1. |
| In the C locale, `merchant create --name 'Café Süd'` stored replacement characters, and a merchant cannot be renamed. | An argument that the locale cannot decode is a usage error. |
| After `cut-witness a`, operator commands went to whichever gateway answered a ping first. Those of site a did not know the new leaders, and every call to one waited for a timeout. | Clients prefer a gateway with a lease; see the times below. |
| With all witness disks lost, `lantern status` advised `lantern init`, which is wrong for a cluster with data. | It names `rebuild-witnesses` first. Following the old advice did no harm: the witnesses noticed the later state and decided nothing. |
| No log line had a payment id. | A shard's leader logs each decision that it proposes for an operation in doubt. |
| `settlement close` was silent for 45 s on a stopped cluster. | It prints the first failure. |
| `ledger export` printed a stack trace for a full disk. | One line. |
| A usage error was followed by up to 136 lines of options, and `lantern help` was an error. | Two lines, and a `help` command. |
| A configuration file of the wrong shape, or an empty one, gave Jackson's message, which quoted the file's content. | The message names the key and the expected shape. |
| `demo --fault kill c` failed only after it had started the cluster and warmed up. | The target is checked first. |
| `acquirer a slow` without bounds set the latency to 0. | It is an error. |
| `merchant create` accepted an email address that the import rejects. | Both use one check. |
| `--to c` offered `THIRD` as a site, file errors named Java classes, and an argument that starts with `@` was read as a file of options. | Plain messages, and no expansion. |
| Nothing printed the sandbox console's URL, and the archive lacked the examples that its docs link to. | `dev up` prints it, and the archive has them. |

The merchant API had no finding: every malformed request got a 4xx, with a body that names the cause
except for an HTTP/2 431.

## Findings in the docs

- Untrue: the sandbox's default worker counts, and the failure model's claim that cutoffs follow a
  node's wall clock.
- Said twice: the acquirer keys, the modules, the gateway's metrics, the event types, the simulators'
  modes and the first payment.
- Missing: how to identify a payment in a restore's gap, the logs, and a pointer to `ledger show` and
  `ledger check` for operators.

## Times

| Request, with a 60 ms round trip between the sites | ms, with a new TLS connection |
| --- | --- |
| A refusal that needs no shard | 10 to 20 |
| Retrieve, list, balance, and a refusal that first looks up the key | 75 to 130 |
| Payment, capture or refund, including the acquirer's 200 to 2,000 | 430 to 1,820 |

| Command | Seconds |
| --- | --- |
| `--version` | 1.0 |
| `status`, `settlement status`, `merchant show`, `ledger show` | 2.3 to 3.2 |
| `ledger export`, `ledger check`, `backup run --once`, for 15,562 payments | 3.3, 6.2, 7.0 |
| `merchant import`, `merchant list`, for 40,000 | 10.3, 4.4 |
| `dev up`; `dev down` | 28; 6 |

| After `cut-witness a`, on an empty ledger | Any gateway, s | A gateway with a lease, s |
| --- | --- | --- |
| `settlement status` | 7.7 | 3.1 |
| `merchant create` | 15.2 | 2.6 |
| `settlement close` | 49.3 | 4.9 |

Other work shared the machine in the first of these runs, but most of the difference is timeouts: a
direct request to a gateway of site a failed after 5 s in both.

## Left as it is

- Every command costs 1 to 3 s on this machine, although `curl` gets `/v1/status` in 0.14 s. A class data
  archive [did not help enough](start-up.md).
- The console was checked only with `curl` and from its screenshot, since the machine had no browser.
  `ConsoleIT` drives it in Chromium.
- Installing the JDK and Maven with micromamba, and `lantern dev soak`, were not run.
