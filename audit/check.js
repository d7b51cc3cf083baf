// Checks the record in a run's directory, prints the verdicts, and exits with 1 on any violation.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { findAccountDifferences } from "./accounts.js";
import { CHECKOUT_CHECKS, findSuccess, spansTakeover } from "./checkout-checks.js";
import { CHECKOUT_MUTATION_COUNT, findUndetectedCheckoutMutations } from "./checkout-mutations.js";
import { parseJsonLines } from "./cluster.js";
import { findListDifferences } from "./lists.js";
import { describeLoad } from "./machine-load.js";
import { MONEY_CHECKS } from "./money-checks.js";
import { MUTATION_COUNT, findUndetectedMutations } from "./mutations.js";
import {
  PAYMENT_CHECKS,
  countApprovedKeys,
  getEvents,
  getExchanges,
  getOutcome,
  isCheckApplicable,
} from "./payment-checks.js";
import { getUpgradeTime, readOptionalLines, readRecord } from "./record.js";
import { TIMELINE_CHECKS, getServiceIntervals } from "./timeline-checks.js";

const MAX_EXAMPLES = 3;

/**
 * @param {string} name
 * @param {number} violationCount
 * @param {string[]} details
 */
function printVerdict(name, violationCount, details) {
  console.log(violationCount > 0 ? `FAIL ${name}: ${violationCount} violations` : `ok   ${name}`);
  details.forEach((detail) => console.log(`       ${detail}`));
  if (violationCount > 0) process.exitCode = 1;
}

/**
 * @param {string} title
 * @param {unknown[]} values
 */
function printCounts(title, values) {
  /** @type {Record<string, number>} */
  const counts = {};
  values.forEach((value) => (counts[String(value)] = (counts[String(value)] ?? 0) + 1));
  console.log(`${values.length} ${title}: ${JSON.stringify(counts)}`);
}

/** @param {import("./record.js").Payment} payment */
function getPendingDurationMs(payment) {
  const exchanges = getExchanges(payment, "payment");
  return Math.max(
    0,
    ...exchanges.map((e) => (e.status === 202 ? e.receivedAt - exchanges[0].sentAt : 0)),
  );
}

/**
 * Shows whether the client kept up with the requested rates.
 * @param {string} title
 * @param {import("./record.js").Exchange[]} exchanges
 */
function printSendRate(title, exchanges) {
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const { sentAt } of exchanges) {
    const second = Math.floor(sentAt / 1000);
    counts.set(second, (counts.get(second) ?? 0) + 1);
  }
  const rates = [...counts.values()].sort((a, b) => b - a);
  console.log(`${title} a second: median ${rates[rates.length >> 1]}, 20th highest ${rates[19]}`);
}

/** Shows by how much the client's own limits weakened each storm. */
function printStorms() {
  /** @type {import("./merchants.js").Storm[]} */
  const storms = readOptionalLines(directory, "storms.jsonl");
  if (storms.length === 0) console.log("Storms: none");
  for (const epoch of new Set(storms.map((storm) => storm.epoch))) {
    const parts = storms.filter((storm) => storm.epoch === epoch);
    const [sentCount, droppedCount, queuedCount] = /** @type {const} */ ([
      "sentCount",
      "droppedCount",
      "queuedCount",
    ]).map((field) => parts.reduce((sum, part) => sum + part[field], 0));
    const sentRate = Math.round((1000 * sentCount) / parts[0].durationMs);
    console.log(
      `Storm in epoch ${epoch}: sent ${sentCount} retries (${sentRate}/s), dropped ${droppedCount}, ` +
        `delayed ${queuedCount} at the handshake limit; client processes: ${parts.length}`,
    );
  }
}

/**
 * Prints the verdict of one check, and writes the offending subjects to a file.
 * @template {object} T
 * @param {string} name
 * @param {T[]} subjects
 * @param {(subject: T) => string | false | undefined} findViolation
 * @param {(subject: T) => string} describeSubject
 */
function runCheck(name, subjects, findViolation, describeSubject) {
  const violations = subjects.flatMap((subject) => {
    const violation = findViolation(subject);
    return violation ? [{ violation, ...subject }] : [];
  });
  const examples = violations.slice(0, MAX_EXAMPLES);
  printVerdict(
    name,
    violations.length,
    examples.map((example) => `${describeSubject(example)}: ${example.violation}`),
  );
  if (violations.length > 0) {
    const lines = violations.slice(0, 10_000).map((violation) => `${JSON.stringify(violation)}\n`);
    writeFileSync(join(directory, `violations-${name}.jsonl`), lines.join(""));
  }
}

/** Shows how often the run exercised the cases that matter most. */
function printCheckoutCases() {
  printCounts(
    "checkout requests",
    checkouts.flatMap(({ calls }) =>
      calls.map((c) => `${c.action.replace(/-\d$/, "")} ${c.status}`),
    ),
  );
  /** @param {(checkout: import("./record.js").RecordedCheckout) => unknown} isCase */
  const countCases = (isCase) => checkouts.filter(isCase).length;
  const cases = {
    checkouts: checkouts.length,
    confirmedAcrossTakeover: countCases((c) => spansTakeover(c, /^confirm-/)),
    detachedAcrossTakeover: countCases((c) => spansTakeover(c, /^(detach|delete|redact|pay-det)/)),
    foundInFiles: countCases((c) => c.storedCopies.length > 0),
    redacted: countCases((c) => findSuccess(c, /^redact$/)),
    disputes: finances.flatMap(({ disputes }) => disputes).length,
    transfers: finances.flatMap(({ transfers }) => transfers).length,
  };
  console.log(`Checkout cases: ${JSON.stringify(cases)}`);
}

function checkCheckoutsAndMoney() {
  printCheckoutCases();
  for (const [name, { types, isForGap, findViolation }] of Object.entries(CHECKOUT_CHECKS)) {
    if (name === "redaction-reaches-files" && checkouts.every((c) => !c.storedCopies.length)) {
      console.log(`skip ${name}: the run has found no data in any file`);
      continue;
    }
    const subjects = checkouts.filter((c) => types.includes(c.type) && !c.isInGap === !isForGap);
    if (subjects.length === 0) console.log(`skip ${name}: the run has no such case`);
    else runCheck(name, subjects, findViolation, ({ firstAmount }) => `amount ${firstAmount}`);
  }
  for (const [name, findViolation] of Object.entries(MONEY_CHECKS)) {
    runCheck(name, finances, findViolation, ({ merchant }) => merchant);
  }
  const missed = findUndetectedCheckoutMutations(checkouts, finances);
  const title = `${CHECKOUT_MUTATION_COUNT} planted violations of checkouts and money are detected`;
  printVerdict(title, missed.length, missed);
}

const directory = process.argv[2];
const { payments, checkouts, finances, timeline, inquiryTimes, accounts, lists } =
  await readRecord(directory);
payments.forEach((payment) => payment.exchanges.sort((a, b) => a.sentAt - b.sentAt));
const exchanges = payments.flatMap((payment) => payment.exchanges);

printCounts("payments", payments.map(getOutcome));
printCounts(
  "requests",
  exchanges.map((exchange) => `${exchange.kind} ${exchange.status}`),
);
printCounts(
  "acquirer events",
  payments.flatMap(({ events }) => events.map(({ event }) => event)),
);
printCounts(
  "refusals",
  exchanges.filter((e) => e.status >= 429).map((e) => e.error),
);
printCounts(
  "webhook deliveries",
  payments.flatMap(({ deliveries }) => deliveries?.map(({ type }) => type) ?? []),
);
printSendRate(
  "New payments",
  payments.flatMap((payment) => payment.exchanges.slice(0, 1)),
);
printSendRate("Requests", exchanges);
printStorms();
const queueDelaysMs = exchanges.flatMap(({ queuedMs }) => queuedMs ?? []);
console.log(
  `Handshake limit: delayed ${queueDelaysMs.length} of ${exchanges.length} requests, ` +
    `by up to ${queueDelaysMs.reduce((longest, delayMs) => Math.max(longest, delayMs), 0)} ms`,
);
printCounts(
  "reversals of strays",
  payments.flatMap((payment) =>
    countApprovedKeys(payment, "cancel") > 0
      ? []
      : getEvents(payment, "reversal").map((e) => e.acquirer),
  ),
);
const pendingMs = payments.reduce((longest, p) => Math.max(longest, getPendingDurationMs(p)), 0);
console.log(`Longest pending payment: ${pendingMs} ms`);
const loadSamples = parseJsonLines(readFileSync(join(directory, "load.jsonl"), "utf8"));
for (const { name, startedAt, endedAt } of getServiceIntervals(timeline)) {
  const samples = loadSamples.filter(({ time }) => time > startedAt && time <= endedAt + 1000);
  console.log(`Load ${name}: ${describeLoad(samples)}`);
}

/**
 * The number of cases for each check that only some runs exercise.
 * @type {Record<string, number>}
 */
const caseCounts = {
  "webhooks-match-responses": payments.filter((payment) => payment.deliveries).length,
  "gap-keeps-approvals": payments.filter((payment) => payment.isInGap).length,
  "settled-by-cutoff": timeline.filter(({ type }) => type === "cutoff").length,
};
console.log(`Cases: ${JSON.stringify(caseCounts)}`);
for (const [name, check] of Object.entries(PAYMENT_CHECKS)) {
  if (caseCounts[name] === 0) {
    console.log(`skip ${name}: the run has no such case`);
    continue;
  }
  runCheck(
    name,
    payments,
    (payment) => isCheckApplicable(name, payment) && check(payment, timeline),
    (payment) => `amount ${payment.exchanges[0]?.amount}`,
  );
}
for (const [name, check] of Object.entries(TIMELINE_CHECKS)) {
  const { violations, measurements } = check({ exchanges, timeline, inquiryTimes });
  printVerdict(name, violations.length, [
    ...violations.map((text) => `! ${text}`),
    ...measurements,
  ]);
}
const differences = findAccountDifferences(accounts, payments, finances);
printVerdict("accounts-match-responses", differences.length, [
  ...differences.slice(0, MAX_EXAMPLES),
  `${accounts.length} balances, ${accounts.flatMap((a) => a.listedIds ?? []).length} listed payments`,
]);
const listDifferences = findListDifferences(lists, payments, getUpgradeTime(timeline));
printVerdict("lists-match-responses", listDifferences.length, [
  ...listDifferences,
  `${lists.length} lists, ${lists.flatMap((list) => list.followedIds).length} polled items`,
]);
const undetected = findUndetectedMutations(payments);
printVerdict(`${MUTATION_COUNT} planted violations are detected`, undetected.length, undetected);
if (checkouts.length > 0) checkCheckoutsAndMoney();
