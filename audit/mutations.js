// Shows that each check can fail: plants one violation in a copy of the run's own record.
import { findAccountDifferences } from "./accounts.js";
import { findListDifferences } from "./lists.js";
import { PAYMENT_CHECKS, getEvents, getOutcome, isCheckApplicable } from "./payment-checks.js";
import { TIMELINE_CHECKS } from "./timeline-checks.js";

/**
 * @typedef {import("./record.js").Payment} Payment
 * @typedef {import("./record.js").Exchange} Exchange
 * @typedef {import("./timeline-checks.js").Observations} Observations
 */

/**
 * @param {Payment} payment
 * @param {Partial<Exchange>} changes
 */
function addRetry(payment, changes) {
  const [original] = payment.exchanges;
  const sentAt = original.receivedAt + 1;
  payment.exchanges.push({ ...original, sentAt, receivedAt: sentAt, replayed: true, ...changes });
}

/**
 * @param {Payment} payment
 * @param {string} name
 * @param {Partial<import("./record.js").AcquirerEvent>} changes
 */
const copyEvent = (payment, name, changes) =>
  payment.events.push({ ...getEvents(payment, name)[0], ...changes });

/**
 * Adds a cutoff whose batch holds the payment, and returns its time.
 * @param {Payment} payment
 * @param {Observations["timeline"]} timeline
 */
function addCutoff(payment, timeline) {
  const time = payment.exchanges[0].receivedAt + 3000;
  timeline.push({ type: "cutoff", name: "", startedAt: time, endedAt: time });
  return time;
}

/** @param {Payment} payment */
const moveToGap = (payment) => Object.assign(payment, { isInGap: true });

/**
 * Each entry changes an approved and settled sale with one exchange.
 * @type {[string, (payment: Payment, timeline: Observations["timeline"]) => unknown][]}
 */
const PAYMENT_MUTATIONS = [
  ["ledger-matches-responses", (p) => p.rows.pop()],
  ["ledger-matches-responses", (p) => (p.rows[0].outcome = "failed")],
  ["settled-exactly-once", (p) => copyEvent(p, "settled", {})],
  [
    "hosts-capture-only-charges",
    (p) => copyEvent(p, "authorization", { acquirer: "d", authorization_only: false }),
  ],
  [
    "hosts-capture-only-charges",
    (p) => {
      p.exchanges[0].outcome = "failed";
      copyEvent(p, "settled", { event: "capture", acquirer: "d" });
    },
  ],
  ["settled-exactly-once", (p) => (p.events = getEvents(p, "authorization"))],
  ["settled-exactly-once", (p) => (p.exchanges[0].outcome = "failed")],
  [
    "settled-by-cutoff",
    (p, timeline) => (getEvents(p, "settled")[0].received_at_ms = addCutoff(p, timeline) + 2001),
  ],
  [
    "strays-voided-by-close",
    (p, timeline) => {
      const stray = { transaction_id: "stray" };
      const received_at_ms = addCutoff(p, timeline) + 1;
      copyEvent(p, "authorization", stray);
      copyEvent(p, "authorization", { ...stray, event: "reversal", received_at_ms });
    },
  ],
  ["gap-keeps-approvals", (p) => moveToGap(p).rows.pop()],
  ["gap-keeps-approvals", (p) => (moveToGap(p).rows[0].merchant_id = "other")],
  ["gap-keeps-approvals", (p) => addRetry(moveToGap(p), { id: "other" })],
  ["settled-exactly-once", (p) => copyEvent(moveToGap(p), "settled", {})],
  ["refunded-at-most-once", (p) => copyEvent(p, "settled", { event: "refund_settled" })],
  ["cancellation-releases-hold", (p) => addRetry(p, { kind: "cancel" })],
  ["attempt-has-intent", (p) => p.rows.pop()],
  ["attempt-has-intent", (p) => (p.rows[0].reference = "other")],
  ["read-returns-outcome", (p) => addRetry(p, { kind: "retrieve", outcome: "pending" })],
  ["read-returns-outcome", (p) => addRetry(p, { kind: "retrieve", status: 404, id: undefined })],
  ["hidden-from-other-merchants", (p) => addRetry(p, { kind: "foreign" })],
  ["webhooks-match-responses", (p) => (p.deliveries = [])],
  [
    "first-call-is-not-a-replay",
    (p) => Object.assign(p.exchanges[0], { first: true, edge: "edge", replayed: true }),
  ],
  ["one-attempt", (p) => copyEvent(p, "authorization", { approved: false })],
  ["outcome-matches-acquirer", (p) => copyEvent(p, "authorization", { event: "reversal" })],
  ["outcome-matches-acquirer", (p) => (p.exchanges[0].outcome = "declined")],
  [
    "outcome-matches-acquirer",
    (p) => {
      p.exchanges[0].outcome = "declined";
      p.events = getEvents(p, "authorization").map((event) => ({ ...event, acquirer: "a" }));
      copyEvent(p, "authorization", { event: "reversal" });
    },
  ],
  ["strays-voided-by-close", (p) => copyEvent(p, "authorization", { transaction_id: "stray" })],
  ["retry-returns-original", (p) => addRetry(p, { bodyHash: "other" })],
  ["retry-returns-original", (p) => addRetry(p, { status: 202 })],
  ["retry-returns-original", (p) => addRetry(p, { replayed: false })],
  ["changed-request-rejected", (p) => addRetry(p, { kind: "changed" })],
  ["final-within-10-minutes", (p) => (p.exchanges[0].receivedAt += 600_000)],
  ["documented-responses", (p) => addRetry(p, { status: 500 })],
  ["documented-responses", (p) => addRetry(p, { status: 503 })],
];

/**
 * Each entry builds a violation around one approval.
 * @type {[string, (approval: Exchange) => Partial<Observations>][]}
 */
const TIMELINE_MUTATIONS = [
  [
    "fenced-within-3-seconds",
    (e) => ({
      timeline: [
        { type: "step", name: `cut-witness ${e.site}`, startedAt: 0, endedAt: e.receivedAt - 3001 },
      ],
    }),
  ],
  ["only-current-epoch-answers", (e) => ({ exchanges: [e, { ...e, site: "other" }] })],
  [
    "only-current-epoch-answers",
    (e) => ({ exchanges: [e, { ...e, epoch: Number(e.epoch) + 1, receivedAt: e.sentAt - 1 }] }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, status: 503, id: undefined }],
      timeline: [
        { type: "episode", name: "", startedAt: e.sentAt - 30_500, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, status: 503, id: undefined, receivedAt: e.sentAt }],
      timeline: [
        { type: "outage", name: "", startedAt: 0, endedAt: e.sentAt - 30_500 },
        { type: "outage", name: "", startedAt: e.sentAt + 600, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, acquirerMs: 1, queuedMs: 0, receivedAt: e.sentAt + 4000 }],
      timeline: [
        { type: "episode", name: "", startedAt: e.sentAt - 30_500, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, status: 503, id: undefined }],
      timeline: [
        { type: "step", name: "pass-cutoff", startedAt: e.sentAt, endedAt: e.sentAt },
        { type: "episode", name: "", startedAt: e.sentAt - 30_500, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, edge: "edge", id: undefined, receivedAt: e.sentAt + 2000 }],
      timeline: [
        { type: "outage", name: "", startedAt: 0, endedAt: e.sentAt - 30_500 },
        { type: "episode", name: "", startedAt: e.sentAt + 600, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "service-within-30-seconds",
    (e) => ({
      exchanges: [{ ...e, first: true, status: 503, id: undefined }],
      timeline: [
        { type: "episode", name: "", startedAt: e.sentAt - 30_500, endedAt: e.sentAt + 5000 },
        { type: "step", name: "sigstop a", startedAt: e.sentAt + 5000, endedAt: e.sentAt + 5000 },
      ],
    }),
  ],
  [
    "epoch-moves-as-documented",
    (e) => ({
      exchanges: [e, { ...e, epoch: Number(e.epoch) + 1 }],
      timeline: [
        { type: "episode", name: "", startedAt: 0, endedAt: e.receivedAt, keepsEpoch: true },
      ],
    }),
  ],
  [
    "edges-hide-faults",
    (e) => ({
      exchanges: [{ ...e, first: true, edge: "edge", status: 0, id: undefined }],
      timeline: [
        { type: "episode", name: "", startedAt: 0, endedAt: e.receivedAt, failedEdges: ["other"] },
      ],
    }),
  ],
  [
    "edges-hide-faults",
    (e) => ({
      exchanges: [{ ...e, first: true, edge: "edge", status: 0, id: undefined }],
      timeline: [
        { type: "episode", name: "", startedAt: 0, endedAt: e.sentAt - 9, failedEdges: ["edge"] },
        { type: "step", name: "restart edge-1", startedAt: e.sentAt - 9, endedAt: e.sentAt - 1 },
      ],
    }),
  ],
  ["edges-hide-faults", (e) => ({ exchanges: [{ ...e, first: true, edge: "edge", status: 202 }] })],
  ["light-merchants-not-rate-limited", (e) => ({ exchanges: [{ ...e, status: 429 }] })],
  ["inquiries-within-limit", (e) => ({ inquiryTimes: Array(501).fill(e.sentAt) })],
];

/**
 * Each entry changes the account of a merchant with one settled sale.
 * @type {Partial<import("./accounts.js").Account>[]}
 */
const ACCOUNT_MUTATIONS = [{ available: 0 }, { pending: 1 }, { listedIds: [] }];

/**
 * Each entry changes the correct balance transactions of a merchant with one sale.
 * @type {Partial<import("./lists.js").List>[]}
 */
const LIST_MUTATIONS = [
  { followedIds: [] },
  { followedIds: ["txn", "txn"] },
  { followedIds: [], items: [] },
  { name: "events" },
  { name: "payment_intents" },
  { errors: ["status 400"] },
];

export const MUTATION_COUNT = [
  ...PAYMENT_MUTATIONS,
  ...TIMELINE_MUTATIONS,
  ...ACCOUNT_MUTATIONS,
  ...LIST_MUTATIONS,
].length;

/**
 * Returns the names of the checks that missed a planted violation.
 * @param {Payment[]} payments
 */
export function findUndetectedMutations(payments) {
  const sale = payments.find(
    (payment) =>
      payment.exchanges.length === 1 &&
      !payment.isInGap &&
      !payment.exchanges[0].manual &&
      getOutcome(payment) === "approved" &&
      Object.values(PAYMENT_CHECKS).every((check) => !check(payment, [])),
  );
  if (!sale) throw new Error("The record has no valid approved sale to mutate");
  const [approval] = sale.exchanges;
  const account = { merchant: approval.merchant, available: approval.amount, pending: 0 };
  const list = {
    merchant: approval.merchant,
    name: "balance_transactions",
    followedIds: ["txn"],
    items: [{ id: "txn", created: 0, amount: approval.amount }],
    errors: [],
  };
  const isListValid = (changes = {}) =>
    findListDifferences([{ ...list, ...changes }], [sale], 0).length === 0;
  if (!isListValid()) throw new Error("The list to mutate is not valid");
  return [
    ...LIST_MUTATIONS.filter(isListValid).map(() => ["lists-match-responses"]),
    ...ACCOUNT_MUTATIONS.filter(
      (changes) => findAccountDifferences([{ ...account, ...changes }], [sale]).length === 0,
    ).map(() => ["accounts-match-responses"]),
    ...PAYMENT_MUTATIONS.filter(([name, mutate]) => {
      const copy = structuredClone(sale);
      /** @type {Observations["timeline"]} */
      const timeline = [];
      mutate(copy, timeline);
      return !(isCheckApplicable(name, copy) && PAYMENT_CHECKS[name](copy, timeline));
    }),
    ...TIMELINE_MUTATIONS.filter(([name, mutate]) => {
      const observations = {
        exchanges: [approval],
        timeline: [],
        inquiryTimes: [],
        ...mutate(approval),
      };
      return TIMELINE_CHECKS[name](observations).violations.length === 0;
    }),
  ].map(([name]) => name);
}
