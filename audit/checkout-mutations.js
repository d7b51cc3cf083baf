// Shows that the checks of checkouts and money can fail: plants one violation in a copy of a valid
// part of the run's own record.
import { CHECKOUT_CHECKS, findSuccess } from "./checkout-checks.js";
import { MONEY_CHECKS } from "./money-checks.js";

/**
 * @typedef {import("./record.js").RecordedCheckout} RecordedCheckout
 * @typedef {import("./money-checks.js").Finances} Finances
 */

/** @type {(checkout: RecordedCheckout, pattern: RegExp) => import("./checkouts.js").Call} */
function getSuccess(checkout, pattern) {
  const call = findSuccess(checkout, pattern);
  if (!call) throw new Error(`The checkout to mutate has no successful ${pattern}`);
  return call;
}

/** @type {(checkout: RecordedCheckout, pattern: RegExp, changes: object) => unknown} */
const copyCall = (checkout, pattern, changes) =>
  checkout.calls.push({ ...getSuccess(checkout, pattern), ...changes });

/** @type {(owner: Pick<Finances, "events">, name: string, changes: object) => unknown} */
function copyEvent({ events }, name, changes) {
  const event = events.find((candidate) => candidate.event === name);
  if (!event) throw new Error(`The record to mutate has no ${name} event`);
  return events.push({ ...event, ...changes });
}

/** @type {(owner: Pick<Finances, "events">, name: string) => unknown} */
const removeEvents = (owner, name) =>
  (owner.events = owner.events.filter(({ event }) => event !== name));

/**
 * Each entry changes a paid two-step checkout whose requests all had keys.
 * @type {[string, (checkout: RecordedCheckout) => unknown][]}
 */
const TWO_STEP_MUTATIONS = [
  ["intent-paid-at-most-once", (c) => copyEvent(c, "settled", {})],
  ["intent-paid-at-most-once", (c) => removeEvents(c, "settled")],
  ["intent-paid-at-most-once", (c) => copyCall(c, /^confirm-/, { action: "confirm-9" })],
  ["intent-paid-at-most-once", (c) => copyCall(c, /^create$/, { action: "cancel" })],
  [
    "intent-paid-at-most-once",
    (c) => copyEvent(c, "authorization", { approved: true, transaction_id: "stray" }),
  ],
  ["intent-paid-at-most-once", (c) => c.calls.forEach((call) => (call.status = 400))],
  ["gap-keeps-checkouts", (c) => copyEvent(c, "settled", {})],
  ["gap-keeps-checkouts", (c) => removeEvents(c, "settled")],
  ["confirmation-charges-last-update", (c) => copyCall(c, /^create$/, { action: "update" })],
  [
    "one-attempt-for-each-confirmation",
    (c) => c.calls.forEach((_, index) => copyEvent(c, "authorization", { reference: `${index}` })),
  ],
  ["checkout-retry-returns-original", (c) => copyCall(c, /^confirm-/, { bodyHash: "other" })],
  ["checkout-retry-returns-original", (c) => copyCall(c, /^confirm-/, { status: 400 })],
  ["checkout-responses-are-documented", (c) => copyCall(c, /^confirm-/, { status: 404 })],
  [
    "checkout-responses-are-documented",
    (c) => copyCall(c, /^confirm-/, { action: "confirm-9", status: 202 }),
  ],
];

/**
 * Each entry changes a checkout whose card paid and whose customer was redacted.
 * @type {[string, (checkout: RecordedCheckout) => unknown][]}
 */
const SAVED_CARD_MUTATIONS = [
  ["checkout-payments-settle-once", (c) => copyEvent(c, "settled", {})],
  ["checkout-payments-settle-once", (c) => removeEvents(c, "settled")],
  ["card-list-follows-changes", (c) => (getSuccess(c, /^list-saved$/).listedIds = [])],
  ["card-list-follows-changes", (c) => copyCall(c, /^list-saved$/, { action: "list-detached" })],
  [
    "card-pays-only-for-its-customer",
    (c) => copyEvent(c, "authorization", { amount: c.firstAmount + 2 }),
  ],
  ["detached-card-never-pays", (c) => copyEvent(c, "authorization", { amount: c.firstAmount + 4 })],
  ["detached-card-never-pays", (c) => copyCall(c, /^renew$/, { action: "pay-detached-0" })],
  ["redaction-hides-data", (c) => (getSuccess(c, /^read-redacted$/).showsMarker = true)],
  [
    "redaction-reaches-files",
    (c) => c.storedCopies.push({ file: "", dueAt: getSuccess(c, /^redact$/).receivedAt + 1 }),
  ],
];

/**
 * Each entry changes a merchant with payouts and disputes, and without a return.
 * @type {[string, (finances: Finances) => unknown][]}
 */
const MONEY_MUTATIONS = [
  ["settled-money-is-accounted-for", (f) => f.transfers[0].amount++],
  ["settled-money-is-accounted-for", (f) => f.available--],
  ["settled-money-is-accounted-for", (f) => f.pending++],
  ["settled-money-is-accounted-for", (f) => copyEvent(f, "dispute", {})],
  ["each-payout-happens-once", (f) => f.transfers.push(f.transfers[0])],
  ["each-payout-happens-once", (f) => f.transfers.pop()],
  ["each-payout-happens-once", (f) => f.payouts.pop()],
  ["each-payout-happens-once", (f) => (f.available = 1)],
  ["only-settled-money-is-paid", (f) => (f.transfers[0].uploadedAt = 0)],
  ["disputes-match-acquirers", (f) => f.disputes.push(f.disputes[0])],
  ["disputes-match-acquirers", (f) => (f.disputes[0].status = "under_review")],
];

export const CHECKOUT_MUTATION_COUNT =
  TWO_STEP_MUTATIONS.length + SAVED_CARD_MUTATIONS.length + MONEY_MUTATIONS.length;

/**
 * @template T
 * @param {T[]} candidates
 * @param {[string, (value: T) => unknown][]} mutations
 * @param {(name: string, value: T) => string | undefined} findViolation
 */
function findUndetected(candidates, mutations, findViolation) {
  const original = candidates.find((value) =>
    mutations.every(([name]) => !findViolation(name, value)),
  );
  if (!original) return [`the record has nothing valid to mutate for ${mutations[0][0]}`];
  return mutations.flatMap(([name, mutate]) => {
    const copy = structuredClone(original);
    mutate(copy);
    return findViolation(name, copy) ? [] : [name];
  });
}

/**
 * Returns the name of the check for each planted violation that it misses.
 * @param {RecordedCheckout[]} checkouts
 * @param {Finances[]} finances
 */
export function findUndetectedCheckoutMutations(checkouts, finances) {
  /** @type {(name: string, checkout: RecordedCheckout) => string | undefined} */
  const findViolation = (name, checkout) => CHECKOUT_CHECKS[name].findViolation(checkout);
  const paidIntents = checkouts.filter(
    (c) =>
      findSuccess(c, /^final-read$/)?.objectStatus === "succeeded" &&
      !findSuccess(c, /^update$/) &&
      c.calls.every(({ action, key }) => key || action.endsWith("read")),
  );
  const redactions = checkouts.filter(
    (c) => findSuccess(c, /^renew$/) && findSuccess(c, /^read-redacted$/),
  );
  const merchants = finances.filter(
    (f) => f.transfers.length > 0 && f.disputes.length > 0 && f.returns.length === 0,
  );
  return [
    ...findUndetected(paidIntents, TWO_STEP_MUTATIONS, findViolation),
    ...findUndetected(redactions, SAVED_CARD_MUTATIONS, findViolation),
    ...findUndetected(merchants, MONEY_MUTATIONS, (name, value) => MONEY_CHECKS[name](value)),
  ];
}
