// Sends merchants' requests to the load balancer and to single gateways, and describes the responses.
import { createHash, randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { parseJsonLines } from "./cluster.js";
import { Http2Connection } from "./http2-connection.js";

/**
 * @typedef {import("./record.js").Exchange} Exchange
 * @typedef {import("./cluster.js").Merchant} Merchant
 * @typedef {{url: string, gatewayUrls: string[], caCertificate: string, merchantsFile: string}} Target
 * @typedef {{url: URL, connectedAt: number, connection?: Http2Connection}} Endpoint
 * @typedef {{merchant: Merchant, path: string, key?: string, body?: string}} Request GET without `body`
 * @typedef {Request & {kind: Exchange["kind"], key: string, amount: number, manual: boolean}} Operation
 */

const REQUEST_TIMEOUT_MS = 20_000;
const RECONNECT_INTERVAL_MS = 200;
const EDGE_CONNECTION_COUNT = 4;
const MAX_SETUP_ATTEMPTS = 60;

/**
 * @param {string} url
 * @returns {Endpoint}
 */
const createEndpoint = (url) => ({ url: new URL(url), connectedAt: 0 });

export class MerchantClient {
  #secureContext;
  #edges;
  #gateways;

  /** @param {Target} target */
  constructor(target) {
    /** @type {Merchant[]} */
    this.merchants = parseJsonLines(readFileSync(target.merchantsFile, "utf8"));
    this.#secureContext = createSecureContext({ ca: readFileSync(target.caCertificate) });
    this.#edges = Array(EDGE_CONNECTION_COUNT).fill(target.url).map(createEndpoint);
    this.#gateways = target.gatewayUrls.map(createEndpoint);
  }

  /**
   * @param {Operation} operation
   * @param {boolean} bypassesEdge whether the request goes straight to a gateway of either site
   * @returns {Promise<Exchange>}
   */
  async sendOperation(operation, bypassesEdge) {
    const sentAt = Date.now();
    const { status, headers, body } = await this.#sendRequest(operation, bypassesEdge);
    const document = status ? JSON.parse(body) : {};
    const object =
      document.error?.payment_intent ?? document.error?.refund ?? document.data?.[0] ?? document;
    return {
      kind: operation.kind,
      merchant: operation.merchant.id,
      key: operation.key,
      amount: operation.amount,
      manual: operation.manual || undefined,
      first: undefined,
      sentAt,
      receivedAt: Date.now(),
      status,
      site: headers["lantern-site"],
      epoch: headers["lantern-epoch"] ? Number(headers["lantern-epoch"]) : undefined,
      replayed: headers["idempotent-replayed"] === "true" || undefined,
      acquirerMs: Number(/acquirer;dur=([\d.]+)/.exec(`${headers["server-timing"]}`)?.[1] ?? -1),
      retryable: (headers["retry-after"] && headers["stripe-should-retry"] === "true") || undefined,
      id: object.id,
      objectAmount: object.amount,
      objectStatus: object.status,
      outcome: object.outcome,
      error: document.error && `${document.error.type}/${document.error.code}`,
      bodyHash: createHash("md5").update(body).digest("base64url").slice(0, 10),
    };
  }

  /**
   * Repeats a request to the edge until it gets status 200, and returns the parsed body.
   * @param {Request} request
   */
  async fetchDocument(request) {
    for (let attempt = 1; ; attempt++) {
      const { status, body } = await this.#sendRequest(request, false);
      if (status === 200) return JSON.parse(body);
      if (![0, 429, 503].includes(status) || attempt === MAX_SETUP_ATTEMPTS) {
        throw new Error(`${request.path} got status ${status} at attempt ${attempt}: ${body}`);
      }
      await sleep(500);
    }
  }

  /**
   * @param {Request} request
   * @param {boolean} bypassesEdge
   */
  async #sendRequest({ merchant, path, key, body }, bypassesEdge) {
    const endpoints = bypassesEdge ? this.#gateways : this.#edges;
    const endpoint = endpoints[randomInt(endpoints.length)];
    /** @type {Record<string, string>} */
    const headers = {
      ":method": body === undefined ? "GET" : "POST",
      ":scheme": "https",
      ":authority": endpoint.url.host,
      ":path": path,
      authorization: `Bearer ${merchant.api_key}`,
    };
    if (body !== undefined) {
      headers["content-type"] = "application/x-www-form-urlencoded";
      if (key) headers["idempotency-key"] = key;
    }
    return (await this.#getConnection(endpoint)).sendRequest(headers, body ?? "");
  }

  /**
   * A standby gateway closes each connection, so reconnecting without a pause would load the machine
   * with TLS handshakes.
   * @param {Endpoint} endpoint
   */
  async #getConnection(endpoint) {
    while (!endpoint.connection?.acceptsRequests) {
      const delayMs = endpoint.connectedAt + RECONNECT_INTERVAL_MS - Date.now();
      if (delayMs > 0) {
        await sleep(delayMs);
      } else {
        endpoint.connectedAt = Date.now();
        endpoint.connection = new Http2Connection(
          endpoint.url,
          this.#secureContext,
          REQUEST_TIMEOUT_MS,
        );
      }
    }
    return endpoint.connection;
  }
}
