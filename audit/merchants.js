// A child process that acts as merchants: open-loop payments, retries, replays and later operations.
// Every payment has a unique amount, which joins it to the acquirers' records without trusting any
// identifier that Lantern assigns.
import { randomInt } from "node:crypto";
import { on } from "node:events";
import { appendFileSync, createWriteStream } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { MerchantClient } from "./merchant-client.js";
import { FIRST_AMOUNT, isFinal } from "./record.js";

/**
 * @typedef {import("./merchant-client.js").Operation} Operation
 * @typedef {{target: import("./merchant-client.js").Target, historyFile: string, rate: number,
 *   stormFile: string, stormEpochs: number[], index: number, count: number}} Options
 * @typedef {"stop" | "pause-arrivals" | "resume-arrivals" | Options["target"]} Command
 * @typedef {{epoch: number, durationMs: number, sentCount: number, droppedCount: number,
 *   queuedCount: number}} Storm One process's part. `queuedCount` is included in `sentCount`.
 */

const OPERATION_TIMEOUT_MS = 660_000;
const RAMP_MS = 20_000;
const HEDGE_DELAY_MS = 4000;
const MAX_FOLLOW_UP_DELAY_MS = 20_000;
const RETAINED_SHARE = 0.03;
const STORM_RATE_FACTOR = 3;
/** Longer than the permitted refusals, so that new payments must be served during the storm. */
const STORM_DURATION_MS = 35_000;
/** Without a limit, a process that falls behind spends all its time on further TLS handshakes. */
const MAX_OPEN_STORM_REQUESTS = 400;

/** @type {Options} */
const options = JSON.parse(process.argv[2]);
const client = new MerchantClient(options.target);
const { merchants } = client;
const history = createWriteStream(options.historyFile);
/** @type {Operation[]} */
const retainedOperations = [];
/** @type {Set<Operation>} */
const openPayments = new Set();
/** @type {Set<Promise<unknown>>} */
const runningTasks = new Set();
const remainingStormEpochs = new Set(options.stormEpochs);
let counts = { served: 0, unserved: 0 };

/** @param {number} probability */
const drawBoolean = (probability) => Math.random() < probability;

/** @param {Promise<unknown>} task */
function trackTask(task) {
  runningTasks.add(task);
  task.then(() => runningTasks.delete(task));
}

/**
 * Starts tasks without waiting for earlier ones, and returns the timer.
 * @param {(elapsedMs: number) => number} getExpectedCount
 * @param {(sequence: number) => Promise<unknown>} runTask
 */
function startOpenLoop(getExpectedCount, runTask) {
  const startedAt = Date.now();
  let count = 0;
  return setInterval(() => {
    const expectedCount = getExpectedCount(Date.now() - startedAt);
    while (count < expectedCount) trackTask(runTask(count++));
  }, 10);
}

/**
 * Retries the payments that are open now in turn, without backoff or jitter, and records how many
 * of the scheduled retries it sent.
 * @param {number} epoch
 */
async function runRetryStorm(epoch) {
  const payments = [...openPayments];
  /** @type {Storm} */
  const storm = {
    epoch,
    durationMs: STORM_DURATION_MS,
    sentCount: 0,
    droppedCount: 0,
    queuedCount: 0,
  };
  let openCount = 0;
  const timer = startOpenLoop(
    (elapsedMs) => (elapsedMs * STORM_RATE_FACTOR * options.rate) / 1000,
    async (sequence) => {
      if (openCount === MAX_OPEN_STORM_REQUESTS) {
        storm.droppedCount++;
        return;
      }
      storm.sentCount++;
      openCount++;
      const { queuedMs } = await sendAndRecord(payments[sequence % payments.length], 0);
      if (queuedMs !== undefined) storm.queuedCount++;
      openCount--;
    },
  );
  await sleep(STORM_DURATION_MS);
  clearInterval(timer);
  while (openCount > 0) await sleep(100);
  appendFileSync(options.stormFile, `${JSON.stringify(storm)}\n`);
}

/**
 * @param {Operation} operation
 * @param {number} gatewayShare the probability of bypassing the edge
 * @param {boolean} isFirst
 */
async function sendAndRecord(operation, gatewayShare, isFirst = false) {
  const bypassesEdge = drawBoolean(gatewayShare);
  const exchange = await client.sendOperation(operation, bypassesEdge);
  if (isFirst && !bypassesEdge) {
    exchange.first = true;
    counts[exchange.id ? "served" : "unserved"]++;
  }
  history.write(`${JSON.stringify(exchange)}\n`);
  if (exchange.id && openPayments.size > 0 && remainingStormEpochs.delete(Number(exchange.epoch))) {
    trackTask(runRetryStorm(Number(exchange.epoch)));
  }
  return exchange;
}

/**
 * @param {Operation} operation
 * @param {number} maxDelayMs
 */
function sendOnceLater(operation, maxDelayMs) {
  const delayMs = drawBoolean(0.5) ? 0 : randomInt(maxDelayMs);
  trackTask(sleep(delayMs).then(() => sendAndRecord(operation, 0.35)));
}

/**
 * Repeats the request until its outcome is final. A tenth of the slow requests is repeated while
 * it is in flight, and the others wait as a client without retries does.
 * @param {Operation} operation
 * @param {boolean} isNewPayment
 */
async function completeOperation(operation, isNewPayment = false) {
  const deadline = Date.now() + OPERATION_TIMEOUT_MS;
  for (let attempt = 0; ; attempt++) {
    const hedge = drawBoolean(0.1)
      ? setTimeout(() => trackTask(sendAndRecord(operation, 0.5)), HEDGE_DELAY_MS)
      : undefined;
    const exchange = await sendAndRecord(operation, 0.02, isNewPayment && attempt === 0);
    clearTimeout(hedge);
    if (isFinal(exchange) || exchange.status === 400 || Date.now() > deadline) return exchange;
    await sleep(Math.min(500 * (attempt + 1), 4000));
  }
}

/**
 * @param {number} sequence
 * @returns {Operation}
 */
function createPayment(sequence) {
  const amount = FIRST_AMOUNT + 2 * (sequence * options.count + options.index);
  // Each four payments have keys that differ only in case or in their merchant, and a quarter of
  // all payments belongs to merchant 0.
  const group = Math.floor(sequence / 4);
  // A merchant above index 7 belongs to one process, and so has one pool.
  const ownIndex =
    8 +
    options.index +
    options.count * randomInt(Math.floor((merchants.length - 8) / options.count));
  const merchantIndex = [0, 1 + (group % 7), 1 + (group % 7), ownIndex];
  const manual = drawBoolean(0.15);
  return {
    kind: "payment",
    merchant: merchants[merchantIndex[sequence % 4]],
    key: `${sequence % 4 === 2 ? "K" : "k"}${options.index}-${group}`,
    amount,
    manual,
    path: "/v1/payment_intents",
    body:
      `amount=${amount}&currency=usd&confirm=true&payment_method_data[type]=card` +
      "&payment_method_data[card][number]=4111111111111111" +
      "&payment_method_data[card][exp_month]=12&payment_method_data[card][exp_year]=2040" +
      `${manual ? "&capture_method=manual" : ""}`,
  };
}

/**
 * Reads a decided payment by its id, by its key, or as another merchant.
 * @param {Operation} payment
 * @param {string} id
 */
function retrievePayment(payment, id) {
  const otherMerchant = merchants[payment.merchant === merchants[0] ? 1 : 0];
  /** @type {Partial<Operation>[]} */
  const variants = [
    { kind: "retrieve", path: `${payment.path}/${id}` },
    { kind: "retrieve", path: `${payment.path}?idempotency_key=${payment.key}` },
    { kind: "foreign", path: `${payment.path}/${id}`, merchant: otherMerchant },
  ];
  sendOnceLater({ ...payment, body: undefined, ...variants[randomInt(variants.length)] }, 8000);
}

/**
 * Returns the operations that follow an approval. They race each other under different keys.
 * @param {Operation} payment
 * @param {string} id
 * @returns {Operation[]}
 */
function drawLaterOperations(payment, id) {
  if (payment.manual) {
    const kinds = /** @type {const} */ (["capture", "cancel"]).filter((kind) =>
      drawBoolean(kind === "capture" ? 0.7 : 0.2),
    );
    return kinds.map((kind) => {
      const path = `${payment.path}/${id}/${kind}`;
      return { ...payment, kind, key: kind + payment.key, path, body: "" };
    });
  }
  const refund = { ...payment, path: "/v1/refunds", body: `payment_intent=${id}` };
  const prefixes = drawBoolean(0.05) ? ["r", "s"] : [];
  return prefixes.map((prefix) => ({ ...refund, kind: "refund", key: prefix + payment.key }));
}

/** @param {Operation} payment */
async function runPayment(payment) {
  if (drawBoolean(0.06)) sendOnceLater(payment, 1500);
  openPayments.add(payment);
  const result = await completeOperation(payment, true);
  openPayments.delete(payment);
  if (!isFinal(result) || !result.id) return;
  const { id } = result;
  if (result.replayed || drawBoolean(RETAINED_SHARE)) retainedOperations.push(payment);
  if (drawBoolean(0.04)) sendOnceLater(payment, 8000);
  if (drawBoolean(0.02)) retrievePayment(payment, id);
  if (drawBoolean(0.005)) {
    const body = payment.body?.replace("currency=usd", "currency=eur");
    await completeOperation({ ...payment, kind: "changed", body });
  }
  if (result.outcome === "approved") {
    // Some operations reach a later epoch or batch than their payment.
    if (drawBoolean(0.5)) await sleep(randomInt(MAX_FOLLOW_UP_DELAY_MS));
    await Promise.all(drawLaterOperations(payment, id).map((later) => completeOperation(later)));
  }
}

async function waitForTasks() {
  while (runningTasks.size > 0) await Promise.all(runningTasks);
}

let paymentCount = 0;

function startArrivals() {
  return startOpenLoop(
    (elapsedMs) =>
      (elapsedMs < RAMP_MS ? elapsedMs ** 2 / (2 * RAMP_MS) : elapsedMs - RAMP_MS / 2) *
      (options.rate / 1000),
    () => runPayment(createPayment(paymentCount++)),
  );
}

let reportedAt = Date.now();
setInterval(() => {
  process.send?.({ ...counts, lagMs: Date.now() - reportedAt - 1000 });
  counts = { served: 0, unserved: 0 };
  reportedAt = Date.now();
}, 1000);
process.on("disconnect", () => process.exit(1));

let arrivals = startArrivals();
for await (const [command] of on(process, "message")) {
  if (command === "stop") break;
  if (command === "pause-arrivals") clearInterval(arrivals);
  else if (command === "resume-arrivals") arrivals = startArrivals();
  else client.setPublicUrls(command);
}
clearInterval(arrivals);
await waitForTasks();
await Promise.all(
  Array.from({ length: 100 }, async () => {
    for (let operation; (operation = retainedOperations.pop());) await completeOperation(operation);
  }),
);
await waitForTasks();
history.end(() => process.exit(0));
