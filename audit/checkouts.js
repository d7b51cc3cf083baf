// Merchants that use two-step payments, saved cards, redactions and disputed cards. Each checkout
// has its own amounts, which join it to the acquirers' records.
import { createHash, randomInt } from "node:crypto";
import { appendFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { reportFailure } from "./cluster.js";

/**
 * One request and its response. `action` names the request within its checkout, and is the same
 * for its retries. `showsMarker` means that the response has the checkout's personal data.
 * @typedef {{action: string, key?: string, chargeId?: string, amount?: number, sentAt: number, receivedAt: number,
 *   status: number, site?: string, epoch?: number, id?: string, objectAmount?: number,
 *   objectStatus?: string, listedIds?: string[], error?: string,
 *   showsMarker: boolean, bodyHash: string}} Call
 * @typedef {{type: "two-step" | "saved-card" | "dispute", merchant: string, firstAmount: number,
 *   calls: Call[]}} Checkout
 * @typedef {{body?: string, method?: string, amount?: number, hasKey?: boolean,
 *   gatewayShare?: number}} CallOptions
 */

export const FIRST_CHECKOUT_AMOUNT = 1_000_000;
export const AMOUNTS_PER_CHECKOUT = 10;
/** These merchants are outside the samples of accounts.js, lists.js and webhook-receiver.js. */
const FIRST_MERCHANT_INDEX = 200;
const MERCHANT_COUNT = 16;
const CALL_TIMEOUT_MS = 660_000;
/** Longer than a takeover, so that many checkouts span one. */
const MAX_PAUSE_MS = 8000;
const RETRYABLE_STATUSES = [0, 202, 429, 503];
const CARD = "type=card&card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2040";
export const MARKER_PATTERN = /personal-(\d+)-data/g;

/** @param {Call} call */
export const isConclusive = (call) => !RETRYABLE_STATUSES.includes(call.status);

/** @type {<T>(values: T[]) => T} */
const drawItem = (values) => values[randomInt(values.length)];

/** @param {number} maxMs */
const pauseRandomly = (maxMs) => sleep(Math.random() < 0.5 ? 0 : randomInt(maxMs));

class CheckoutClient {
  #client;
  #merchant;

  /**
   * @param {import("./merchant-client.js").MerchantClient} client
   * @param {Checkout["type"]} type
   * @param {number} sequence
   */
  constructor(client, type, sequence) {
    this.#client = client;
    this.#merchant = client.merchants[FIRST_MERCHANT_INDEX + (sequence % MERCHANT_COUNT)];
    this.amount = FIRST_CHECKOUT_AMOUNT + AMOUNTS_PER_CHECKOUT * sequence;
    this.marker = `personal-${this.amount}-data`;
    /** @type {Checkout} */
    this.checkout = { type, merchant: this.#merchant.id, firstAmount: this.amount, calls: [] };
  }

  /**
   * Repeats a request until its response is conclusive. Some go straight to a gateway of either
   * site, and some slow ones are repeated while they are in flight.
   * @param {string} action
   * @param {string} path
   * @param {CallOptions} options
   */
  async completeCall(action, path, options = {}) {
    const deadline = Date.now() + CALL_TIMEOUT_MS;
    for (let attempt = 0; ; attempt++) {
      const gatewayShare = attempt === 0 ? (options.gatewayShare ?? 0.1) : 0.1;
      const sendCall = () => this.#sendCall(action, path, options, Math.random() < gatewayShare);
      const hasCopy = options.body !== undefined && options.hasKey !== false && Math.random() < 0.1;
      const [call] = await Promise.all([sendCall(), hasCopy && pauseRandomly(500).then(sendCall)]);
      if (isConclusive(call) || Date.now() > deadline) return call;
      await sleep(Math.min(300 * (attempt + 1), 3000));
    }
  }

  /**
   * @param {string} action
   * @param {number} amountOffset
   * @param {string} parameters
   * @param {number} [gatewayShare]
   */
  completePayment(action, amountOffset, parameters, gatewayShare) {
    const amount = this.amount + amountOffset;
    const body = `amount=${amount}&currency=usd&confirm=true&${parameters}`;
    return this.completeCall(action, "/v1/payment_intents", { body, amount, gatewayShare });
  }

  /**
   * @param {string} action
   * @param {string} path
   * @param {CallOptions} options
   * @param {boolean} bypassesEdge
   */
  async #sendCall(action, path, { body, method, amount, hasKey = true }, bypassesEdge) {
    const key = hasKey && (body !== undefined || method) ? `${action}-${this.amount}` : undefined;
    const sentAt = Date.now();
    const request = { merchant: this.#merchant, path, key, body, method };
    const response = await this.#client.sendRequest(request, bypassesEdge);
    const document = response.status ? JSON.parse(response.body) : {};
    const object = document.error?.payment_intent ?? document;
    /** @type {Call} */
    const call = {
      action,
      key,
      chargeId: object.latest_charge?.id ?? object.latest_charge ?? undefined,
      amount,
      sentAt,
      receivedAt: Date.now(),
      status: response.status,
      site: response.headers["lantern-site"],
      epoch: Number(response.headers["lantern-epoch"]) || undefined,
      id: object.id,
      objectAmount: object.amount,
      objectStatus: object.status,
      listedIds: document.data?.map((/** @type {{id: string}} */ item) => item.id),
      error: document.error && `${document.error.code}: ${document.error.message}`,
      showsMarker: response.body.includes(this.marker),
      bodyHash: createHash("md5").update(response.body).digest("base64url").slice(0, 10),
    };
    this.checkout.calls.push(call);
    return call;
  }
}

/**
 * Confirmations under different keys race each other, an update of the amount and a cancellation.
 * @param {CheckoutClient} client
 */
async function runTwoStepCheckout(client) {
  const captureMethod = Math.random() < 0.2 ? "manual" : "automatic";
  const body = `amount=${client.amount}&currency=usd&capture_method=${captureMethod}`;
  const { id } = await client.completeCall("create", "/v1/payment_intents", { body });
  if (!id) return;
  const path = `/v1/payment_intents/${id}`;
  /** @type {(action: string, suffix: string, options: CallOptions) => Promise<Call>} */
  const completeLater = async (action, suffix, options) => {
    await pauseRandomly(2500);
    return client.completeCall(action, path + suffix, { gatewayShare: 0.3, ...options });
  };
  await pauseRandomly(MAX_PAUSE_MS);
  const confirmations = Array.from({ length: randomInt(2, 5) }, (_, index) => {
    const card = Math.random() < 0.3 ? "pm_card_visa_chargeDeclined" : "pm_card_visa";
    const options = { body: `payment_method=${card}`, hasKey: Math.random() > 0.1 };
    return completeLater(`confirm-${index}`, "/confirm", options);
  });
  await Promise.all([
    ...confirmations,
    Math.random() < 0.3 && completeLater("update", "", { body: `amount=${client.amount + 1}` }),
    Math.random() < 0.15 && completeLater("cancel", "/cancel", { body: "" }),
  ]);
  const { objectStatus } = await client.completeCall("read", path);
  if (objectStatus === "requires_capture") {
    await client.completeCall("capture", `${path}/capture`, { body: "" });
  }
  await pauseRandomly(MAX_PAUSE_MS);
  await client.completeCall("final-read", path);
}

/**
 * Saves a card in one of the three ways, and returns its id unless that has failed.
 * @param {CheckoutClient} client
 * @param {string} customerId
 */
async function saveCard(client, customerId) {
  const body = `${CARD}&billing_details[name]=${client.marker}`;
  const { id } = await client.completeCall("store", "/v1/payment_methods", { body });
  const parameters = `customer=${customerId}&payment_method=${id}`;
  const { status } = await drawItem([
    () => client.completePayment("save", 0, `${parameters}&setup_future_usage=off_session`),
    () => client.completeCall("save", "/v1/setup_intents", { body: `${parameters}&confirm=true` }),
    () =>
      client.completeCall("save", `/v1/payment_methods/${id}/attach`, {
        body: `customer=${customerId}`,
      }),
  ])();
  return status === 200 ? id : undefined;
}

/**
 * @param {CheckoutClient} client
 * @param {string} customerId
 */
async function redactCustomer(client, customerId) {
  const path = "/v1/privacy/redaction_jobs";
  const body = `objects[customers][]=${customerId}`;
  const { id } = await client.completeCall("create-job", path, { body });
  return client.completeCall("redact", `${path}/${id}/run`, { body: "" });
}

/**
 * A card pays, is detached while it pays again, and is then tried at the gateways of both sites.
 * @param {CheckoutClient} client
 */
async function runSavedCardCheckout(client) {
  /** @param {string} action */
  const createCustomer = async (action) =>
    (await client.completeCall(action, "/v1/customers", { body: "" })).id ?? "";
  const [customerId, otherId] = await Promise.all(["customer", "other"].map(createCustomer));
  const cardId = await saveCard(client, customerId);
  if (!cardId) return;
  const listPath = `/v1/payment_methods?customer=${customerId}`;
  const parameters = `payment_method=${cardId}&description=${client.marker}&customer=`;
  const renewal = `${parameters}${customerId}&off_session=true`;
  await pauseRandomly(MAX_PAUSE_MS);
  const preparedAmount = client.amount + 7;
  const preparation = `amount=${preparedAmount}&currency=usd&${parameters}${customerId}`;
  const [payment, preparedIntent] = await Promise.all([
    client.completePayment("renew", 1, renewal),
    client.completeCall("prepare", "/v1/payment_intents", { body: preparation }),
    client.completePayment("pay-for-other", 2, parameters + otherId),
    client.completeCall("list-saved", listPath),
  ]);
  await pauseRandomly(MAX_PAUSE_MS);
  const racingPayment = client.completePayment("renew-racing", 3, renewal, 0.3);
  await pauseRandomly(200);
  const { action } = await drawItem([
    () => client.completeCall("detach", `/v1/payment_methods/${cardId}/detach`, { body: "" }),
    () => client.completeCall("delete", `/v1/customers/${customerId}`, { method: "DELETE" }),
    () => redactCustomer(client, customerId),
  ])();
  await Promise.all([
    racingPayment,
    client.completePayment("pay-detached-0", 4, renewal, 1),
    client.completePayment(
      "pay-detached-1",
      5,
      parameters + drawItem([customerId, otherId, ""]),
      0.5,
    ),
    client.completeCall("pay-detached-3", `/v1/payment_intents/${preparedIntent.id}/confirm`, {
      body: "",
      amount: preparedAmount,
      gatewayShare: 0.5,
    }),
    sleep(randomInt(MAX_PAUSE_MS)).then(() => client.completePayment("pay-detached-2", 6, renewal)),
  ]);
  if (action === "detach") await client.completeCall("list-detached", listPath);
  if (action === "redact" && payment.id) {
    const path = `/v1/payment_intents/${payment.id}?expand[]=latest_charge`;
    await client.completeCall("read-redacted", path);
  }
}

/** @param {CheckoutClient} client */
async function runDisputedCheckout(client) {
  const card = drawItem(["pm_card_createDispute", "pm_card_createDisputeProductNotReceived"]);
  await client.completePayment("pay", 0, `payment_method=${card}`);
}

/** @type {Record<Checkout["type"], (client: CheckoutClient) => Promise<void>>} */
const PROCEDURES = {
  "two-step": runTwoStepCheckout,
  "saved-card": runSavedCardCheckout,
  dispute: runDisputedCheckout,
};

export class CheckoutTraffic {
  /** @type {Checkout[]} */
  checkouts = [];
  /** @type {Promise<void>[]} */
  #tasks = [];
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  #client;
  #outputFile;
  #rate;

  /**
   * @param {import("./merchant-client.js").MerchantClient} client
   * @param {string} outputFile receives a line for each checkout when it ends
   * @param {number} rate new checkouts a second
   */
  constructor(client, outputFile, rate) {
    this.#client = client;
    this.#outputFile = outputFile;
    this.#rate = rate;
  }

  startArrivals() {
    this.#timer = setInterval(() => {
      this.#tasks.push(this.#runCheckout(this.#tasks.length).catch(reportFailure));
    }, 1000 / this.#rate);
  }

  stopArrivals() {
    clearInterval(this.#timer);
  }

  waitForCheckouts() {
    return Promise.all(this.#tasks);
  }

  /** @param {number} sequence */
  async #runCheckout(sequence) {
    const type = Math.random() < 0.05 ? "dispute" : sequence % 3 ? "two-step" : "saved-card";
    const client = new CheckoutClient(this.#client, type, sequence);
    this.checkouts.push(client.checkout);
    await PROCEDURES[type](client);
    appendFileSync(this.#outputFile, `${JSON.stringify(client.checkout)}\n`);
  }
}
