// The files of one run, joined by each payment's unique amount.
import { createReadStream, existsSync, readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { AMOUNTS_PER_CHECKOUT, FIRST_CHECKOUT_AMOUNT } from "./checkouts.js";
import { parseJsonLines } from "./cluster.js";

/**
 * One request and its response. `first` marks a new payment's first request to the public
 * URL, and `edge` is the host and port of the edge that received a request. `queuedMs` is the time
 * after `sentAt` for which the client's handshake limit held the request.
 * @typedef {{kind: "payment" | "changed" | "capture" | "cancel" | "refund" | "retrieve" | "foreign",
 *   merchant: string, key: string,
 *   amount: number, manual?: boolean, first?: boolean, edge?: string, sentAt: number, receivedAt: number,
 *   queuedMs?: number, status: number, site?: string, epoch?: number, replayed?: boolean, acquirerMs: number,
 *   retryable?: boolean, id?: string, objectAmount?: number, objectStatus?: string,
 *   outcome?: string, error?: string, bodyHash: string}} Exchange
 * @typedef {{id: string, merchant_id: string, idempotency_key: string, amount: number,
 *   currency: string, outcome: string, epoch: number, acquirer: string, reference: string}} LedgerRow
 * @typedef {{event: string, acquirer: string, transaction_id?: string, reference?: string,
 *   amount: number, approved?: boolean, authorization_only?: boolean, matched?: boolean, fault?: string,
 *   received_at_ms: number, isAdopted?: boolean}} AcquirerEvent
 * @typedef {{type: "step" | "episode" | "outage" | "recovery" | "drain" | "close" | "cutoff" | "gap" |
 *   "payout", name: string,
 *   startedAt: number, endedAt: number, keepsEpoch?: boolean, failedEdges?: string[]}} TimelineEntry
 * @typedef {{id: string, type: string, merchant: string, isSigned: boolean}} Delivery
 * @typedef {{exchanges: Exchange[], rows: LedgerRow[], events: AcquirerEvent[],
 *   deliveries?: Delivery[], isInGap?: boolean}} Payment `deliveries` is absent unless the merchant
 *   has a webhook endpoint. `isInGap` means that a restore may have lost one of its operations.
 * @typedef {import("./checkouts.js").Checkout & {events: AcquirerEvent[],
 *   storedCopies: import("./stored-data.js").StoredCopy[], isInGap?: boolean}} RecordedCheckout
 * @typedef {{payments: Payment[], timeline: TimelineEntry[], inquiryTimes: number[],
 *   checkouts: RecordedCheckout[], finances: import("./money-checks.js").Finances[],
 *   accounts: import("./accounts.js").Account[], lists: import("./lists.js").List[]}} RunRecord
 */

/** Smaller amounts belong to checkouts.js, or to other clients such as `lantern load`. */
export const FIRST_AMOUNT = 50_000_000;
export const UNKEYED_KINDS = ["changed", "retrieve", "foreign"];

/**
 * Returns when the last node was upgraded, or 0 in a run without an upgrade.
 * @param {TimelineEntry[]} timeline
 */
export const getUpgradeTime = (timeline) =>
  Math.max(0, ...timeline.filter((e) => e.name.startsWith("upgrade ")).map((e) => e.endedAt));

/** @param {Exchange} exchange */
export const isFinal = (exchange) => exchange.status === 200 || exchange.status === 402;

/**
 * @param {string} file
 * @param {(line: string) => void} consume
 */
function readLines(file, consume) {
  return new Promise((resolve, reject) =>
    createInterface({ input: createReadStream(file) })
      .on("line", consume)
      .on("error", reject)
      .on("close", () => resolve(undefined)),
  );
}

/** @type {(file: string, consume: (value: any) => void) => Promise<unknown>} */
const readJsonLines = (file, consume) => readLines(file, (line) => consume(JSON.parse(line)));

/**
 * Returns no lines for a file that the run has not written.
 * @param {string} directory
 * @param {string} name
 */
export function readOptionalLines(directory, name) {
  const file = join(directory, name);
  return existsSync(file) ? parseJsonLines(readFileSync(file, "utf8")) : [];
}

/**
 * Returns the checkouts by their first amounts, without their acquirers' records.
 * @param {string} directory
 */
function readCheckouts(directory) {
  /** @type {Map<number, RecordedCheckout>} */
  const checkouts = new Map();
  for (const checkout of readOptionalLines(directory, "checkouts.jsonl")) {
    checkouts.set(checkout.firstAmount, { ...checkout, events: [], storedCopies: [] });
  }
  for (const copy of readOptionalLines(directory, "markers.jsonl")) {
    checkouts.get(copy.amount)?.storedCopies.push(copy);
  }
  return checkouts;
}

/**
 * @param {string} directory
 * @param {{merchant: string | undefined, events: AcquirerEvent[]}[]} sources
 */
function readFinances(directory, sources) {
  /** @type {Map<string | undefined, import("./money-checks.js").Finances>} */
  const finances = new Map();
  for (const books of readOptionalLines(directory, "books.jsonl")) {
    finances.set(books.merchant, { ...books, events: [], transfers: [], returns: [] });
  }
  const adoptions = readOptionalLines(directory, "adopted-payments.jsonl");
  const adoptedAmounts = new Set(adoptions.map(({ amount }) => amount));
  for (const { merchant, events } of sources) {
    for (const event of events) {
      finances
        .get(merchant)
        ?.events.push({ ...event, isAdopted: adoptedAmounts.has(event.amount) });
    }
  }
  for (const name of /** @type {const} */ (["transfers", "returns"])) {
    for (const transfer of readOptionalLines(directory, `${name}.jsonl`)) {
      const recipient = finances.get(transfer.merchant);
      if (!recipient) throw new Error(`${transfer.id} pays the unknown ${transfer.merchant}`);
      recipient[name].push(transfer);
    }
  }
  return [...finances.values()];
}

/**
 * @param {string} directory of a run, which may still be in progress
 * @param {(exchange: Exchange) => void} consume
 */
export async function readExchanges(directory, consume) {
  for (const name of readdirSync(directory).filter((name) => name.startsWith("history-"))) {
    await readLines(join(directory, name), (line) => {
      if (line.endsWith("}")) consume(JSON.parse(line));
    });
  }
}

/**
 * Returns the exchanges of each idempotency key, without reads and deliberately changed requests.
 * @param {Payment} payment
 */
export function groupByKey(payment) {
  const exchanges = payment.exchanges.filter((exchange) => !UNKEYED_KINDS.includes(exchange.kind));
  return [...new Set(exchanges.map((e) => e.key))].map((key) =>
    exchanges.filter((e) => e.key === key),
  );
}

/**
 * Returns the time from the first request of one key to its first conclusive response.
 * @param {Exchange[]} exchanges
 */
export function getOpenInterval(exchanges) {
  const completed = exchanges.filter((e) => isFinal(e) || e.status === 400);
  return {
    startedAt: Math.min(...exchanges.map((e) => e.sentAt)),
    endedAt: Math.min(...completed.map((e) => e.receivedAt)),
  };
}

/**
 * @param {string} directory
 * @returns {Promise<RunRecord>}
 */
export async function readRecord(directory) {
  /** @type {Map<number, Payment>} */
  const payments = new Map();
  /** @param {number} amount */
  const getPayment = (amount) => {
    const payment = payments.get(amount) ?? { exchanges: [], rows: [], events: [] };
    payments.set(amount, payment);
    return payment;
  };
  /** @type {Set<string>} */
  const subscribers = new Set();
  const webhookFile = join(directory, "webhooks.jsonl");
  if (existsSync(webhookFile)) {
    await readJsonLines(webhookFile, (line) => {
      if (line.subscriber) subscribers.add(line.subscriber);
      else if (!line.type.startsWith("payout."))
        (getPayment(line.amount).deliveries ??= []).push(line);
    });
  }
  await readExchanges(directory, (exchange) => {
    const payment = getPayment(exchange.amount);
    payment.exchanges.push(exchange);
    if (subscribers.has(exchange.merchant)) payment.deliveries ??= [];
  });
  await readJsonLines(join(directory, "ledger.jsonl"), (row) => {
    if (row.amount < FIRST_AMOUNT) return;
    const {
      id,
      merchant_id,
      idempotency_key,
      amount,
      currency,
      outcome,
      epoch,
      acquirer,
      reference,
    } = row;
    getPayment(amount).rows.push({
      id,
      merchant_id,
      idempotency_key,
      amount,
      currency,
      outcome,
      epoch,
      acquirer,
      reference,
    });
  });

  const checkouts = readCheckouts(directory);
  /** @type {number[]} */
  const inquiryTimes = [];
  /** @type {Map<string, AcquirerEvent[]>} */
  const reversals = new Map();
  /** @param {AcquirerEvent} event */
  const getTransactionKey = (event) => `${event.acquirer}/${event.transaction_id}`;
  await readJsonLines(join(directory, "acquirers.jsonl"), (/** @type {AcquirerEvent} */ event) => {
    if (event.event === "inquiry") {
      inquiryTimes.push(event.received_at_ms);
    } else if (event.event === "reversal") {
      const key = getTransactionKey(event);
      if (event.matched) reversals.set(key, [...(reversals.get(key) ?? []), event]);
    } else if (event.amount >= FIRST_AMOUNT) {
      getPayment(event.amount).events.push(event);
    } else if (event.amount >= FIRST_CHECKOUT_AMOUNT) {
      checkouts.get(event.amount - (event.amount % AMOUNTS_PER_CHECKOUT))?.events.push(event);
    }
  });
  for (const { events } of [...payments.values(), ...checkouts.values()]) {
    const approvals = events.filter((event) => event.event === "authorization" && event.approved);
    events.push(...approvals.flatMap((event) => reversals.get(getTransactionKey(event)) ?? []));
  }

  /** @type {TimelineEntry[]} */
  const timeline = [];
  await readJsonLines(join(directory, "timeline.jsonl"), (entry) => timeline.push(entry));
  timeline.sort((a, b) => a.startedAt - b.startedAt);
  for (const gap of timeline.filter(({ type }) => type === "gap")) {
    for (const payment of payments.values()) {
      payment.isInGap ||= groupByKey(payment)
        .map(getOpenInterval)
        .some(({ startedAt, endedAt }) => startedAt <= gap.endedAt && endedAt >= gap.startedAt);
    }
    for (const checkout of checkouts.values()) {
      checkout.isInGap ||=
        checkout.calls.some(({ sentAt }) => sentAt <= gap.endedAt) &&
        checkout.calls.some(({ receivedAt }) => receivedAt >= gap.startedAt);
    }
  }
  const [accounts, lists] = ["accounts.jsonl", "lists.jsonl"].map((name) =>
    parseJsonLines(readFileSync(join(directory, name), "utf8")),
  );
  const finances = readFinances(directory, [
    ...[...payments.values()].map(({ exchanges, events }) => {
      return { merchant: exchanges.find(({ kind }) => kind === "payment")?.merchant, events };
    }),
    ...checkouts.values(),
  ]);
  return {
    payments: [...payments.values()],
    checkouts: [...checkouts.values()],
    finances,
    timeline,
    inquiryTimes,
    accounts,
    lists,
  };
}
