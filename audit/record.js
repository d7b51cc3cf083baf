// The files of one run, joined by each payment's unique amount.
import { createReadStream, existsSync, readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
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
 *   amount: number, approved?: boolean, matched?: boolean, fault?: string,
 *   received_at_ms: number}} AcquirerEvent
 * @typedef {{type: "step" | "episode" | "outage" | "recovery" | "drain" | "close" | "cutoff" | "gap",
 *   name: string,
 *   startedAt: number, endedAt: number, keepsEpoch?: boolean, failedEdges?: string[]}} TimelineEntry
 * @typedef {{id: string, type: string, merchant: string, isSigned: boolean}} Delivery
 * @typedef {{exchanges: Exchange[], rows: LedgerRow[], events: AcquirerEvent[],
 *   deliveries?: Delivery[], isInGap?: boolean}} Payment `deliveries` is absent unless the merchant
 *   has a webhook endpoint. `isInGap` means that a restore may have lost one of its operations.
 * @typedef {{payments: Payment[], timeline: TimelineEntry[], inquiryTimes: number[],
 *   accounts: import("./accounts.js").Account[], lists: import("./lists.js").List[]}} RunRecord
 */

/** Smaller amounts belong to other clients, such as `lantern load`, and are ignored. */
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
      else (getPayment(line.amount).deliveries ??= []).push(line);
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
    }
  });
  for (const { events } of payments.values()) {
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
  }
  const [accounts, lists] = ["accounts.jsonl", "lists.jsonl"].map((name) =>
    parseJsonLines(readFileSync(join(directory, name), "utf8")),
  );
  return { payments: [...payments.values()], timeline, inquiryTimes, accounts, lists };
}
