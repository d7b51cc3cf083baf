// The promises of two-step payments, saved cards and redactions. Each check returns a description of
// a violation, or nothing.
import { isConclusive } from "./checkouts.js";

/**
 * @typedef {import("./checkouts.js").Call} Call
 * @typedef {import("./record.js").RecordedCheckout} RecordedCheckout
 * @typedef {{types: RecordedCheckout["type"][],
 *   isForGap?: boolean, findViolation: (checkout: RecordedCheckout) => string | undefined}} CheckoutCheck
 *   A checkout in the gap of a restore has only the check with `isForGap`
 */

const MAX_PENDING_MS = 600_000;
const DETACHMENTS = /^(detach|delete|redact)$/;

/**
 * The conclusive responses that the manual permits for each action, as "STATUS CODE".
 * @type {[RegExp, RegExp][]}
 */
const DOCUMENTED_RESPONSES = [
  [/^confirm-/, /^(200|402|400 payment_intent_unexpected_state)/],
  [/^(update|cancel)$/, /^(200|400 payment_intent_unexpected_state)/],
  [/^(save|renew|pay|capture)$/, /^(200|402)/],
  [/^renew-racing$/, /^(200|402|400 (payment_method_unexpected_state|resource_missing))/],
  [/^pay-/, /^400 (payment_method_unexpected_state|resource_missing)/],
  [/./, /^200/],
];

/** @type {(checkout: RecordedCheckout, pattern: RegExp) => Call[]} */
const selectCalls = ({ calls }, pattern) => calls.filter(({ action }) => pattern.test(action));

/** @type {(checkout: RecordedCheckout, pattern: RegExp) => Call | undefined} */
export const findSuccess = (checkout, pattern) =>
  selectCalls(checkout, pattern).find(({ status }) => status === 200);

/** @type {(checkout: RecordedCheckout, name: string, amount?: number) => RecordedCheckout["events"]} */
const selectEvents = ({ events }, name, amount) =>
  events.filter((event) => event.event === name && (amount ?? event.amount) === event.amount);

/** @type {(values: unknown[]) => number} */
const countDistinct = (values) => new Set(values).size;

/** @param {Call[]} calls */
const groupByAction = (calls) =>
  [...new Set(calls.map(({ action }) => action))].map((action) =>
    calls.filter((call) => call.action === action),
  );

/**
 * Returns the number of approvals that no reversal has released.
 * @param {RecordedCheckout} checkout
 * @param {number} [amount]
 */
function countStandingApprovals(checkout, amount) {
  const reversedIds = selectEvents(checkout, "reversal").map((event) => event.transaction_id);
  return selectEvents(checkout, "authorization", amount).filter(
    (event) => event.approved && !reversedIds.includes(event.transaction_id),
  ).length;
}

/**
 * @param {RecordedCheckout} checkout
 * @param {RegExp} pattern of the actions that must not reach an acquirer
 */
function describeForbiddenPayment(checkout, pattern) {
  const call = selectCalls(checkout, pattern).find(
    ({ status, amount }) =>
      status === 200 || selectEvents(checkout, "authorization", amount).length > 0,
  );
  return call && `${call.action} reached an acquirer or succeeded, and got status ${call.status}`;
}

/**
 * Returns whether the matching calls were answered in several epochs.
 * @param {RecordedCheckout} checkout
 * @param {RegExp} pattern
 */
export const spansTakeover = (checkout, pattern) =>
  countDistinct(selectCalls(checkout, pattern).flatMap((c) => (c.status < 500 && c.epoch) || [])) >
  1;

/** @type {Record<string, CheckoutCheck>} */
export const CHECKOUT_CHECKS = {
  "intent-paid-at-most-once": {
    types: ["two-step"],
    findViolation(checkout) {
      const confirmations = selectCalls(checkout, /^confirm-/);
      const approvedCount = countDistinct(
        confirmations.filter(({ status }) => status === 200).map(({ action }) => action),
      );
      const status = findSuccess(checkout, /^final-read$/)?.objectStatus;
      const settledCount = selectEvents(checkout, "settled").length;
      const standingCount = countStandingApprovals(checkout);
      const isCanceled = Boolean(findSuccess(checkout, /^cancel$/));
      const hasFailedCapture = selectCalls(checkout, /^capture$/).some((c) => c.status === 402);
      // The retry of a confirmation without a key is another request, and hides the first outcome.
      const hasHiddenOutcome = confirmations.some((call) => !call.key && !isConclusive(call));
      const isPaid = status === "succeeded";
      const isValid =
        approvedCount <= 1 &&
        settledCount === Number(isPaid) &&
        standingCount === Number(isPaid || hasFailedCapture) &&
        isCanceled === (status === "canceled") &&
        (approvedCount === 1
          ? isPaid || isCanceled || hasFailedCapture
          : !isPaid || hasHiddenOutcome);
      if (isValid) return;
      return `${approvedCount} confirmations succeeded, ${standingCount} approvals stand and ${settledCount} settled, with status ${status}`;
    },
  },

  "confirmation-charges-last-update": {
    types: ["two-step"],
    findViolation(checkout) {
      const expected = checkout.firstAmount + (findSuccess(checkout, /^update$/) ? 1 : 0);
      const amounts = [
        ...selectEvents(checkout, "settled").map(({ amount }) => amount),
        findSuccess(checkout, /^confirm-/)?.objectAmount ?? expected,
        findSuccess(checkout, /^final-read$/)?.objectAmount,
      ];
      if (amounts.some((amount) => amount !== expected)) {
        return `the amounts are ${amounts}, expected ${expected}`;
      }
    },
  },

  "one-attempt-for-each-confirmation": {
    types: ["two-step"],
    findViolation(checkout) {
      const calls = selectCalls(checkout, /^confirm-/);
      const decidedKeys = calls.filter((c) => c.key && [200, 402].includes(c.status));
      const allowedCount =
        countDistinct(decidedKeys.map(({ action }) => action)) +
        calls.filter((call) => !call.key && call.status !== 400).length;
      const attemptCount = countDistinct(
        selectEvents(checkout, "authorization").map(({ reference }) => reference),
      );
      if (attemptCount > allowedCount) return `${attemptCount} attempts for ${allowedCount} keys`;
    },
  },

  "checkout-payments-settle-once": {
    types: ["saved-card", "dispute"],
    findViolation(checkout) {
      for (const calls of groupByAction(checkout.calls.filter(({ amount }) => amount))) {
        const [{ action, amount }] = calls;
        const expectedCount = Number(calls.some(({ status }) => status === 200));
        const settledCount = selectEvents(checkout, "settled", amount).length;
        const standingCount = countStandingApprovals(checkout, amount);
        if (settledCount !== expectedCount || standingCount !== expectedCount) {
          return `${action} has ${standingCount} approvals and settled ${settledCount} times, expected ${expectedCount}`;
        }
      }
    },
  },

  "gap-keeps-checkouts": {
    types: ["two-step", "saved-card", "dispute"],
    isForGap: true,
    findViolation(checkout) {
      const payments =
        checkout.type === "two-step"
          ? [checkout.calls]
          : groupByAction(checkout.calls.filter(({ amount }) => amount));
      for (const calls of payments) {
        const [{ action, amount }] = calls;
        const settledCount = selectEvents(checkout, "settled", amount).length;
        const isPaid = calls.some(
          ({ objectStatus, error }) =>
            objectStatus === "succeeded" || error?.startsWith("request_already_succeeded"),
        );
        if (settledCount !== Number(isPaid)) {
          return `${action} settled ${settledCount} times, expected ${Number(isPaid)}`;
        }
      }
    },
  },

  "card-list-follows-changes": {
    types: ["saved-card"],
    findViolation(checkout) {
      const cardId = findSuccess(checkout, /^store$/)?.id;
      const savedIds = findSuccess(checkout, /^list-saved$/)?.listedIds;
      if (savedIds && savedIds.join() !== cardId)
        return `the list has [${savedIds}] after the save`;
      const laterIds = findSuccess(checkout, /^list-detached$/)?.listedIds;
      if (laterIds?.length) return `the list has [${laterIds}] after the detachment`;
    },
  },

  "card-pays-only-for-its-customer": {
    types: ["saved-card"],
    findViolation: (checkout) => describeForbiddenPayment(checkout, /^pay-for-other$/),
  },

  "detached-card-never-pays": {
    types: ["saved-card"],
    findViolation: (checkout) =>
      findSuccess(checkout, DETACHMENTS) && describeForbiddenPayment(checkout, /^pay-detached-/),
  },

  "redaction-hides-data": {
    types: ["saved-card"],
    findViolation(checkout) {
      const redactedAt = findSuccess(checkout, /^redact$/)?.receivedAt ?? Infinity;
      const leak = checkout.calls.find((call) => call.sentAt >= redactedAt && call.showsMarker);
      if (leak) return `${leak.action} shows redacted data`;
    },
  },

  "redaction-reaches-files": {
    types: ["saved-card"],
    findViolation(checkout) {
      const redactedAt = findSuccess(checkout, /^redact$/)?.receivedAt ?? Infinity;
      const copy = checkout.storedCopies.find(({ dueAt }) => redactedAt < dueAt);
      if (copy) return `${copy.file} has redacted data ${copy.dueAt - redactedAt} ms too long`;
    },
  },

  "checkout-retry-returns-original": {
    types: ["two-step", "saved-card", "dispute"],
    findViolation(checkout) {
      // A replay omits what a detachment or a redaction has erased since.
      const erasedAt = selectCalls(checkout, DETACHMENTS)[0]?.sentAt ?? Infinity;
      for (const calls of groupByAction(checkout.calls.filter(({ key }) => key))) {
        const finals = calls.filter(({ status }) => [200, 402].includes(status));
        const unerased = finals.filter(({ receivedAt }) => receivedAt < erasedAt);
        if (
          countDistinct(finals.map(({ status, id }) => `${status} ${id}`)) > 1 ||
          countDistinct(unerased.map(({ bodyHash }) => bodyHash)) > 1
        ) {
          return `the final responses to ${calls[0].action} differ`;
        }
        const refusal = calls.find(({ status }) => status === 400);
        if (refusal && finals.some(({ sentAt }) => sentAt <= refusal.sentAt)) {
          return `${refusal.action} got status 400, and an earlier copy took effect`;
        }
      }
    },
  },

  "checkout-responses-are-documented": {
    types: ["two-step", "saved-card", "dispute"],
    findViolation(checkout) {
      for (const calls of groupByAction(checkout.calls)) {
        const [{ action, sentAt }] = calls;
        const conclusiveCalls = calls.filter(isConclusive);
        if (!conclusiveCalls.some(({ receivedAt }) => receivedAt - sentAt <= MAX_PENDING_MS)) {
          return `${action} had no outcome within ${MAX_PENDING_MS} ms`;
        }
        const expected = DOCUMENTED_RESPONSES.find(([actions]) => actions.test(action))?.[1];
        const call = conclusiveCalls.find((c) => !expected?.test(`${c.status} ${c.error}`));
        if (call) return `${action} got ${call.status} ${call.error}`;
      }
    },
  },
};
