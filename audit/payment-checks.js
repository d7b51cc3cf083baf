// The promises that concern one payment. Each check returns a description of a violation, or nothing.
import { UNKEYED_KINDS, getOpenInterval, getUpgradeTime, groupByKey, isFinal } from "./record.js";

/**
 * @typedef {import("./record.js").Payment} Payment
 * @typedef {import("./record.js").Exchange} Exchange
 * @typedef {import("./record.js").TimelineEntry} TimelineEntry
 * @typedef {(payment: Payment, timeline: TimelineEntry[]) => string | undefined} PaymentCheck
 */

const MAX_PENDING_MS = 600_000;
/** The acquirers that settle whatever they have captured. */
export const HOSTS = ["d", "e"];
const ISO_ACQUIRERS = ["a", "e"];
/** Lantern knows an acquirer's clock to 2 s, and a simulator looks for its cutoff once a second. */
const CUTOFF_TOLERANCE_MS = 2000;
/** The checks that also hold for a payment in the gap of a restore; see docs/backup.md. */
const GAP_CHECK_NAMES = [
  "gap-keeps-approvals",
  "settled-exactly-once",
  "refunded-at-most-once",
  "outcome-matches-acquirer",
  "strays-voided-by-close",
  "hidden-from-other-merchants",
  "final-within-10-minutes",
];
/** Release 0.3.0 did not send these. */
const NEW_EVENT_TYPES = [
  "charge.captured",
  "charge.failed",
  "charge.refund.updated",
  "charge.succeeded",
];
/** The statuses that say nothing about a payment. 0 is a timeout or a closed connection. */
const REFUSAL_STATUSES = [0, 429, 503];

/** The responses to a capture, cancellation or refund that another one has preceded. */
const RACE_ERRORS =
  /^400 .*\/(payment_intent_unexpected_state|charge_already_refunded|amount_too_large)$/;

/** The rows of the API's table of outcomes, as "HTTP status, outcome, status". */
const PAYMENT_RESPONSES = new Set([
  "200 approved succeeded",
  "200 approved requires_capture",
  "402 declined requires_payment_method",
  "402 failed requires_payment_method",
  "202 pending processing",
]);

/**
 * @param {Payment} payment
 * @param {Exchange["kind"]} kind
 */
export const getExchanges = (payment, kind) => payment.exchanges.filter((e) => e.kind === kind);

/**
 * @param {Payment} payment
 * @param {string} name
 */
export const getEvents = (payment, name) => payment.events.filter((event) => event.event === name);

/**
 * A key that a restore lost starts a new payment, so in the gap an approval can follow a decline.
 * @param {Payment} payment
 */
export const getOutcome = (payment) =>
  payment.isInGap && countApprovedKeys(payment, "payment") > 0
    ? "approved"
    : getExchanges(payment, "payment").find(isFinal)?.outcome;

/** @type {(name: string, payment: Payment) => boolean} */
export const isCheckApplicable = (name, payment) =>
  !payment.isInGap || GAP_CHECK_NAMES.includes(name);

/**
 * @param {Payment} payment
 * @param {Exchange["kind"]} kind
 */
export const countApprovedKeys = (payment, kind) =>
  new Set(getExchanges(payment, kind).flatMap((e) => (e.status === 200 ? [e.key] : []))).size;

/**
 * The retry of a capture that an operator adopted is refused with a code that means success.
 * @param {Payment} payment
 */
const hasAdoptedCapture = (payment) =>
  Boolean(payment.isInGap) &&
  getExchanges(payment, "capture").some((e) => e.error?.endsWith("/request_already_succeeded"));

/** @param {Payment} payment */
export const isCharged = (payment) =>
  getOutcome(payment) === "approved" &&
  (!payment.exchanges[0].manual ||
    countApprovedKeys(payment, "capture") > 0 ||
    hasAdoptedCapture(payment));

/**
 * Returns the event types that docs/webhooks.md promises for the payment's final responses.
 * @param {Payment} payment
 */
export function getExpectedEventTypes(payment) {
  const isApproved = getOutcome(payment) === "approved";
  const isRefused = (/** @type {Exchange} */ e) => e.status === 402;
  const hasPaidRefund = countApprovedKeys(payment, "refund") > 0;
  const hasFailedRefund = getExchanges(payment, "refund").some(isRefused);
  const conditions = {
    "charge.captured": payment.exchanges[0].manual && isCharged(payment),
    "charge.failed": getOutcome(payment) === "declined",
    "charge.refund.updated": hasPaidRefund || hasFailedRefund,
    "charge.refunded": hasPaidRefund,
    "charge.succeeded": isApproved,
    "payment_intent.amount_capturable_updated": isApproved && payment.exchanges[0].manual,
    "payment_intent.canceled": countApprovedKeys(payment, "cancel") > 0,
    "payment_intent.payment_failed":
      !isApproved || getExchanges(payment, "capture").some(isRefused),
    "payment_intent.succeeded": isCharged(payment),
    "refund.created": hasPaidRefund,
    "refund.failed": hasFailedRefund,
    "refund.updated": hasPaidRefund || hasFailedRefund,
  };
  return Object.entries(conditions).flatMap(([type, isExpected]) => (isExpected ? [type] : []));
}

/**
 * @param {import("./record.js").AcquirerEvent} event
 * @param {TimelineEntry[]} timeline
 * @param {string} mode of the simulator, which lasts until `normal`
 */
function isReceivedInMode(event, timeline, mode) {
  const prefixes = [`acquirer ${event.acquirer} `, "acquirer all "];
  const steps = timeline.filter(({ name }) => prefixes.some((prefix) => name.startsWith(prefix)));
  return steps.some(
    (step, index) =>
      step.name.includes(mode) &&
      event.received_at_ms >= step.startedAt &&
      event.received_at_ms <=
        (steps.slice(index).find(({ name }) => name.endsWith("normal"))?.endedAt ?? Infinity),
  );
}

/** @type {Record<string, PaymentCheck>} */
export const PAYMENT_CHECKS = {
  "ledger-matches-responses"(payment) {
    const response = getExchanges(payment, "payment").find(isFinal);
    if (!response)
      return payment.rows.length > 0 ? "a ledger row has no final response" : undefined;
    if (payment.rows.length !== 1) return `${payment.rows.length} ledger rows`;
    const [row] = payment.rows;
    const actual = [row.id, row.merchant_id, row.idempotency_key, row.currency, row.outcome].join();
    const expected = [response.id, response.merchant, response.key, "usd", response.outcome].join();
    if (actual !== expected) return `the ledger has ${actual}, expected ${expected}`;
    if (!(row.epoch <= Number(response.epoch))) return `epoch ${row.epoch} follows the response's`;
  },

  "settled-exactly-once"(payment) {
    const expectedCount = isCharged(payment) ? 1 : 0;
    const count = getEvents(payment, "settled").length;
    if (count !== expectedCount) return `settled ${count} times, expected ${expectedCount}`;
  },

  "settled-by-cutoff"(payment, timeline) {
    if (!isCharged(payment)) return;
    const charges = getExchanges(payment, payment.exchanges[0].manual ? "capture" : "payment");
    const chargedAt = getOpenInterval(charges).endedAt;
    const cutoff = timeline.find(
      (e) => e.type === "cutoff" && e.startedAt > chargedAt + CUTOFF_TOLERANCE_MS,
    );
    const settledAt = getEvents(payment, "settled")[0]?.received_at_ms ?? Infinity;
    if (cutoff && settledAt > cutoff.endedAt + CUTOFF_TOLERANCE_MS) {
      return `settled at ${payment.rows[0]?.acquirer} ${settledAt - cutoff.endedAt} ms after the cutoff`;
    }
  },

  "gap-keeps-approvals"(payment) {
    if (!payment.isInGap) return;
    const rows = payment.rows.filter((row) => row.outcome === "approved");
    // An authorization that was also canceled in the gap leaves nothing to adopt, and loses its key.
    const cancellation = getExchanges(payment, "cancel").find((e) => e.status === 200);
    const isLost = (/** @type {Exchange} */ { id }) =>
      id === cancellation?.id &&
      getEvents(payment, "reversal").length > 0 &&
      !rows.some((row) => row.id === id);
    const approvals = getExchanges(payment, "payment").filter(
      (e) => e.status === 200 && !isLost(e),
    );
    const expected = [...new Set(approvals.map((e) => [e.id, e.merchant, e.key].join()))].join();
    const actual = rows.map((row) => [row.id, row.merchant_id, row.idempotency_key]).join();
    if (rows.length > 1 || actual !== expected) {
      return `the ledger approves [${actual}], and the responses [${expected}]`;
    }
  },

  "refunded-at-most-once"(payment) {
    const approvedCount = countApprovedKeys(payment, "refund");
    const count = getEvents(payment, "refund_settled").length;
    if (approvedCount > 1 || count !== approvedCount) {
      return `${approvedCount} full refunds approved and ${count} settled`;
    }
  },

  "cancellation-releases-hold"(payment) {
    if (countApprovedKeys(payment, "cancel") === 0) return;
    if (countApprovedKeys(payment, "capture") > 0) return "both captured and canceled";
    if (getEvents(payment, "reversal").length === 0) return "canceled without a reversal";
  },

  "attempt-has-intent"(payment) {
    const [row] = payment.rows;
    const orphan = getEvents(payment, "authorization").find(
      (request) => request.acquirer !== row?.acquirer || request.reference !== row.reference,
    );
    if (orphan) return `no ledger row has reference ${orphan.reference} at ${orphan.acquirer}`;
  },

  "one-attempt"(payment, timeline) {
    const requests = getEvents(payment, "authorization");
    if (requests.length <= 1) return;
    const [first, second] = requests;
    const isCopy = first.acquirer === second.acquirer && first.reference === second.reference;
    if (requests.length === 2 && isCopy && isReceivedInMode(first, timeline, "duplicate-requests"))
      return;
    return `${requests.length} authorization requests`;
  },

  "outcome-matches-acquirer"(payment, timeline) {
    const outcome = getOutcome(payment);
    const requests = getEvents(payment, "authorization");
    const reversedIds = getEvents(payment, "reversal").map((event) => event.transaction_id);
    // A partial approval is declined and voided. Its record looks like that of a full one.
    const mayBePartial = (/** @type {typeof requests[0]} */ request) =>
      ISO_ACQUIRERS.includes(request.acquirer) &&
      reversedIds.includes(request.transaction_id) &&
      isReceivedInMode(request, timeline, "partial-approval");
    if (outcome === "declined" && requests.every((r) => r.approved && !mayBePartial(r))) {
      return "declined without a decline by an acquirer";
    }
    const standing = requests.filter((r) => r.approved && !reversedIds.includes(r.transaction_id));
    const isCanceled = countApprovedKeys(payment, "cancel") > 0;
    if (outcome === "approved" && !isCanceled && standing.length === 0)
      return "no unreversed authorization";
    const settled = getEvents(payment, "settled");
    if (settled.some((event) => !standing.some((r) => r.transaction_id === event.transaction_id))) {
      return "a reversed or unknown transaction settled";
    }
  },

  "hosts-capture-only-charges"(payment, timeline) {
    const events = payment.events.filter(({ acquirer }) => HOSTS.includes(acquirer));
    const upgrade = timeline.find(({ name }) => name.startsWith("wait-for-format"));
    // Until an upgrade has ended, a sale is a single message.
    const requiredFrom = upgrade?.endedAt ?? (getUpgradeTime(timeline) ? Infinity : 0);
    if (payment.exchanges[0]?.sentAt < requiredFrom) return;
    if (events.some((e) => e.event === "authorization" && !e.authorization_only)) {
      return "a host got a sale as a single message";
    }
    const isAttempted = isCharged(payment) || getExchanges(payment, "capture").length > 0;
    if (!isAttempted && events.some((e) => e.event === "capture")) {
      return "a host got the capture of a payment that the merchant does not hold";
    }
  },

  "strays-voided-by-close"(payment, timeline) {
    const reversals = getEvents(payment, "reversal");
    const unvoided = getEvents(payment, "authorization").filter((request) => {
      if (!request.approved) return false;
      // A close may leave out a request that arrives while its command is still starting.
      const close = timeline.find(
        (e) => ["close", "cutoff"].includes(e.type) && e.startedAt > request.received_at_ms,
      );
      return !reversals.some(
        (reversal) =>
          reversal.transaction_id === request.transaction_id &&
          reversal.received_at_ms <= (close?.endedAt ?? Infinity),
      );
    });
    const allowedCount = getOutcome(payment) === "approved" ? 1 : 0;
    if (unvoided.length > allowedCount) {
      return `${unvoided.length} approvals stand at acquirer ${unvoided[0].acquirer}, expected ${allowedCount}`;
    }
  },

  "retry-returns-original"(payment) {
    for (const exchanges of groupByKey(payment)) {
      if (new Set(exchanges.flatMap((e) => e.id ?? [])).size > 1) return "one key has two ids";
      const finals = exchanges.filter(isFinal);
      if (new Set(finals.map((e) => `${e.status} ${e.bodyHash}`)).size > 1) {
        return "final responses differ in status or body";
      }
      const decidedAt = Math.min(...finals.map((e) => e.receivedAt));
      const retries = exchanges.filter((e) => e.sentAt > decidedAt);
      if (retries.some((e) => e.status === 202)) return "pending after a final response";
      if (retries.some((e) => isFinal(e) && !e.replayed))
        return "a replay lacks Idempotent-Replayed";
    }
  },

  "changed-request-rejected"(payment) {
    const accepted = getExchanges(payment, "changed").find(
      (e) => !REFUSAL_STATUSES.includes(e.status) && !e.error?.startsWith("idempotency_error"),
    );
    if (accepted) return `a changed request got status ${accepted.status}`;
  },

  "read-returns-outcome"(payment) {
    // The merchants read a payment only after its final response.
    const final = getExchanges(payment, "payment").find(isFinal);
    const captures = getExchanges(payment, "capture");
    /** @param {Exchange} read */
    const showsOpenCapture = (read) =>
      read.outcome === "pending" &&
      final?.outcome === "approved" &&
      captures.some(
        ({ key, sentAt }) =>
          sentAt <= read.receivedAt &&
          !captures.some((e) => e.key === key && isFinal(e) && e.receivedAt < read.sentAt),
      );
    const stale = getExchanges(payment, "retrieve").find(
      (e) =>
        !REFUSAL_STATUSES.includes(e.status) &&
        (e.id !== final?.id || (e.outcome !== final?.outcome && !showsOpenCapture(e))),
    );
    if (stale) return `a read got ${stale.status} ${stale.outcome} after ${final?.outcome}`;
  },

  "hidden-from-other-merchants"(payment) {
    const leak = getExchanges(payment, "foreign").find(
      (e) => !REFUSAL_STATUSES.includes(e.status) && e.status !== 404,
    );
    if (leak) return `another merchant's read got status ${leak.status}`;
  },

  "first-call-is-not-a-replay"({ exchanges }) {
    const [call] = exchanges;
    const isOnlyCall = exchanges.every((e) => e === call || e.sentAt >= call.receivedAt);
    if (call?.first && call.edge && call.replayed && isOnlyCall) {
      return "the only call has Idempotent-Replayed";
    }
  },

  "webhooks-match-responses"(payment, timeline) {
    const { deliveries } = payment;
    if (!deliveries) return;
    if (deliveries.some((d) => !d.isSigned || d.merchant !== payment.exchanges[0]?.merchant)) {
      return "a delivery has a wrong signature or merchant";
    }
    const isOld = payment.exchanges[0].sentAt < getUpgradeTime(timeline);
    const isPromised = (/** @type {string} */ type) => !(isOld && NEW_EVENT_TYPES.includes(type));
    const actual = [...new Set(deliveries.map((d) => d.type))].filter(isPromised).sort().join();
    const expected = getExpectedEventTypes(payment).filter(isPromised).join();
    if (actual !== expected) return `received [${actual}], expected [${expected}]`;
    const successes = deliveries.filter((d) => d.type === "payment_intent.succeeded");
    if (new Set(successes.map((d) => d.id)).size > 1) return "one success has two event ids";
  },

  "final-within-10-minutes"(payment) {
    for (const exchanges of groupByKey(payment)) {
      const { startedAt, endedAt } = getOpenInterval(exchanges);
      const durationMs = endedAt - startedAt;
      if (durationMs > MAX_PENDING_MS) return `${exchanges[0].kind} took ${durationMs} ms`;
    }
  },

  "documented-responses"(payment) {
    for (const e of payment.exchanges.filter((exchange) => exchange.status !== 0)) {
      const description = `${e.status} ${e.outcome} ${e.objectStatus}`;
      if (!e.site || e.epoch === undefined)
        return `${description} lacks Lantern-Site or Lantern-Epoch`;
      if ([202, 429, 503].includes(e.status) && !e.retryable)
        return `${description} is not retryable`;
      if (REFUSAL_STATUSES.includes(e.status) || UNKEYED_KINDS.includes(e.kind)) continue;
      if (e.id && e.objectAmount !== e.amount) return `the response has amount ${e.objectAmount}`;
      const isDocumented =
        e.kind === "payment"
          ? PAYMENT_RESPONSES.has(description)
          : [200, 202, 402].includes(e.status) || RACE_ERRORS.test(`${e.status} ${e.error}`);
      if (!isDocumented) return `${e.kind} got ${description} ${e.error}`;
      if (
        e.kind === "payment" &&
        isFinal(e) &&
        !e.replayed &&
        e.outcome !== "failed" &&
        e.acquirerMs < 0
      ) {
        return `the first response ${description} lacks Server-Timing`;
      }
    }
  },
};
