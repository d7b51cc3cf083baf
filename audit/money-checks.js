// The promises of fees, payouts and disputes. The acquirers' records say what was collected, and the
// bank's files what was paid. Each check concerns one merchant.
import { calculateFee } from "./finance.js";

/**
 * @typedef {import("./finance.js").Transfer} Transfer
 * @typedef {import("./finance.js").Books & {events: import("./record.js").AcquirerEvent[],
 *   transfers: Transfer[], returns: Transfer[]}} Finances
 */

/**
 * The sign with which each kind of an acquirer's record changes the merchant's balance.
 * @type {Record<string, number>}
 */
const BALANCE_SIGNS = { settled: 1, refund_settled: -1, dispute: -1, dispute_reversal: 1 };

/** @param {number[]} values */
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** @param {Transfer[]} transfers */
const sumTransfers = (transfers) => sumValues(transfers.map(({ amount }) => amount));

/**
 * A payment that an operator adopts after a restore has no fee.
 * @param {Finances["events"]} events
 */
const sumFees = (events) =>
  sumValues(
    events.map((e) => (e.event === "settled" && !e.isAdopted ? calculateFee(e.amount) : 0)),
  );

/** @param {Finances["events"]} events */
const sumEffects = (events) =>
  sumValues(events.map(({ event, amount }) => (BALANCE_SIGNS[event] ?? 0) * amount)) -
  sumFees(events);

/** @param {{amount: number, status: string}[]} items */
const describeItems = (items) =>
  items
    .map(({ amount, status }) => `${amount} ${status}`)
    .sort()
    .join();

/**
 * Returns the fees and payouts that have left the merchant's balance.
 * @param {Finances} finances
 */
export const sumDeductions = ({ events, transfers, returns }) =>
  sumFees(events) + sumTransfers(transfers) - sumTransfers(returns);

/** @type {Record<string, (finances: Finances) => string | undefined>} */
export const MONEY_CHECKS = {
  "settled-money-is-accounted-for"({ events, transfers, returns, available, pending }) {
    const expected = sumEffects(events) - sumTransfers(transfers) + sumTransfers(returns);
    if (available !== expected || pending !== 0) {
      return `${available} is available and ${pending} pending, expected ${expected} and 0`;
    }
  },

  "each-payout-happens-once"({ transfers, returns, payouts, available }) {
    if (new Set(transfers.map(({ id }) => id)).size < transfers.length) {
      return "the bank has received a transfer twice";
    }
    const expected = describeItems(
      transfers.map(({ id, amount }) => {
        return { amount, status: returns.some((other) => other.id === id) ? "failed" : "paid" };
      }),
    );
    const actual = describeItems(payouts);
    if (actual !== expected) return `the payouts are [${actual}], and the transfers [${expected}]`;
    if (available > 0) return `the last run has left ${available}`;
  },

  "only-settled-money-is-paid"({ events, transfers, returns }) {
    for (const { id, uploadedAt } of transfers) {
      const credits = events.filter(
        ({ event, received_at_ms: time }) => event === "settled" && time <= uploadedAt,
      );
      const isEarlier = (/** @type {Transfer} */ other) => other.uploadedAt <= uploadedAt;
      const paid = sumTransfers(transfers.filter(isEarlier)) - sumTransfers(returns);
      const excess = paid - sumEffects(credits);
      if (excess > 0) return `${id} pays ${excess} more than had settled`;
    }
  },

  "disputes-match-acquirers"({ events, disputes }) {
    /** @type {(name: string, amount: number) => boolean} */
    const hasEvent = (name, amount) => events.some((e) => e.event === name && e.amount === amount);
    /** @param {number} amount */
    const getStatus = (amount) => {
      if (hasEvent("dispute_reversal", amount)) return "won";
      return hasEvent("dispute_lost", amount) ? "lost" : "needs_response";
    };
    const expected = describeItems(
      events
        .filter(({ event }) => event === "dispute")
        .map(({ amount }) => ({ amount, status: getStatus(amount) })),
    );
    const actual = describeItems(disputes);
    if (actual !== expected) return `the disputes are [${actual}], expected [${expected}]`;
  },
};
