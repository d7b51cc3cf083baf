// Sends merchants' requests over HTTP/1.1 pools and, to single gateways, over HTTP/2,
// and describes the responses.
import { createHash, randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { parseJsonLines } from "./cluster.js";
import { Http1Pools } from "./http1-pools.js";
import { Http2Connection } from "./http2-connection.js";

/**
 * @typedef {import("./record.js").Exchange} Exchange
 * @typedef {import("./cluster.js").Merchant} Merchant
 * @typedef {{urls: string[], gatewayUrls: string[], caCertificate: string, merchantsFile: string,
 *   hasEdges: boolean}} Target
 * @typedef {{url: URL, connectedAt: number, connection?: Http2Connection}} Endpoint
 * @typedef {{merchant: Merchant, path: string, key?: string, body?: string, method?: string}} Request
 *   `method` defaults to POST with a `body`, and to GET without
 * @typedef {Request & {kind: Exchange["kind"], key: string, amount: number, manual: boolean}} Operation
 */

const REQUEST_TIMEOUT_MS = 20_000;
const RECONNECT_INTERVAL_MS = 200;
const MAX_SETUP_ATTEMPTS = 240;

/**
 * @param {string} url
 * @returns {Endpoint}
 */
const createEndpoint = (url) => ({ url: new URL(url), connectedAt: 0 });

export class MerchantClient {
  #secureContext;
  #pools;
  #hasEdges = false;
  #gateways;

  /** @param {Target} target */
  constructor(target) {
    /** @type {Merchant[]} */
    this.merchants = parseJsonLines(readFileSync(target.merchantsFile, "utf8"));
    this.#secureContext = createSecureContext({ ca: readFileSync(target.caCertificate) });
    this.#pools = new Http1Pools(this.#secureContext);
    this.#gateways = target.gatewayUrls.map(createEndpoint);
    this.setPublicUrls(target);
  }

  /** @param {Target} target */
  setPublicUrls(target) {
    this.#pools.urls = target.urls.map((url) => new URL(url));
    this.#hasEdges = target.hasEdges;
  }

  /**
   * @param {Operation} operation
   * @param {boolean} bypassesEdge whether the request goes straight to a gateway of either site
   * @returns {Promise<Exchange>}
   */
  async sendOperation(operation, bypassesEdge) {
    const sentAt = Date.now();
    const hasEdges = this.#hasEdges;
    const { status, headers, body, edge, socketError, queuedMs } = await this.sendRequest(
      operation,
      bypassesEdge,
    );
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
      edge: hasEdges ? edge : undefined,
      sentAt,
      queuedMs,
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
      error: document.error ? `${document.error.type}/${document.error.code}` : socketError,
      bodyHash: createHash("md5").update(body).digest("base64url").slice(0, 10),
    };
  }

  /**
   * Repeats a request to the edge until it gets status 200, and returns the parsed body.
   * @param {Request} request
   */
  async fetchDocument(request) {
    for (let attempt = 1; ; attempt++) {
      const { status, body } = await this.sendRequest(request, false);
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
   * @returns {Promise<import("./http1-pools.js").Response>}
   */
  async sendRequest(request, bypassesEdge) {
    const { merchant, path, key, body, method = body === undefined ? "GET" : "POST" } = request;
    /** @type {Record<string, string>} */
    const headers = { authorization: `Bearer ${merchant.api_key}` };
    if (body !== undefined) headers["content-type"] = "application/x-www-form-urlencoded";
    if (key && method !== "GET") headers["idempotency-key"] = key;
    if (!bypassesEdge) return this.#pools.sendRequest(merchant.id, method, path, headers, body);
    const endpoint = this.#gateways[randomInt(this.#gateways.length)];
    const pseudoHeaders = {
      ":method": method,
      ":scheme": "https",
      ":authority": endpoint.url.host,
      ":path": path,
    };
    const connection = await this.#getConnection(endpoint);
    return connection.sendRequest({ ...pseudoHeaders, ...headers }, body ?? "");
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
