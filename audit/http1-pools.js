// One pool of HTTP/1.1 keep-alive connections for each merchant, as Stripe's SDKs have. A request is
// sent once, and a pool opens a connection whenever all of its own are busy.
import { Agent, request } from "node:https";
import { text } from "node:stream/consumers";

/** The default of Stripe's SDKs. */
const REQUEST_TIMEOUT_MS = 80_000;
/**
 * A handshake costs Node.js as much as 20 requests. Without this limit for each pool, a process that
 * falls behind opens a connection for every overdue request, and never catches up.
 */
const MAX_CONCURRENT_HANDSHAKES = 4;

/**
 * `queuedMs` is present if the request waited in its pool because of MAX_CONCURRENT_HANDSHAKES.
 * @typedef {import("./http2-connection.js").Response & {edge?: string, socketError?: string,
 *   queuedMs?: number}} Response
 */

/**
 * Keeps `agent.maxSockets` at MAX_CONCURRENT_HANDSHAKES above the established connections.
 * @param {Agent} agent
 * @param {import("node:net").Socket} socket
 */
function trackConnection(agent, socket) {
  if (!socket.connecting) return;
  socket.once("secureConnect", () => {
    agent.maxSockets++;
    socket.once("close", () => agent.maxSockets--);
  });
}

export class Http1Pools {
  /** @type {Map<string, {agent: Agent, urlIndex: number}>} */
  #pools = new Map();
  /** @type {URL[]} */
  urls = [];
  #secureContext;

  /** @param {import("node:tls").SecureContext} secureContext */
  constructor(secureContext) {
    this.#secureContext = secureContext;
  }

  /**
   * Returns status 0 if no complete response arrives. After that or a 503, the merchant's next
   * request goes to the next URL, as it would when DNS withdraws an edge.
   * @param {string} merchantId
   * @param {string} method
   * @param {string} path
   * @param {Record<string, string>} headers
   * @param {string | undefined} body
   * @returns {Promise<Response>}
   */
  async sendRequest(merchantId, method, path, headers, body) {
    const pool = this.#pools.get(merchantId) ?? {
      agent: new Agent({
        keepAlive: true,
        maxSockets: MAX_CONCURRENT_HANDSHAKES,
        maxFreeSockets: Infinity,
        family: 4,
        secureContext: this.#secureContext,
      }),
      urlIndex: this.#pools.size,
    };
    this.#pools.set(merchantId, pool);
    const { agent, urlIndex } = pool;
    const url = this.urls[urlIndex % this.urls.length];
    const options = { agent, method, path, headers, timeout: REQUEST_TIMEOUT_MS };
    /** @type {number | undefined} */
    let queuedMs;
    /** @type {Response} */
    const response = await new Promise((resolve, reject) => {
      const outgoing = request(url, options, (incoming) => {
        const status = Number(incoming.statusCode);
        text(incoming).then((body) => resolve({ status, headers: incoming.headers, body }), reject);
      });
      outgoing.on("timeout", () => outgoing.destroy()).on("error", reject);
      outgoing.on("socket", (socket) => trackConnection(agent, socket));
      if (Object.values(agent.requests).some((queue) => queue?.at(-1) === outgoing)) {
        const queuedAt = Date.now();
        outgoing.on("socket", () => (queuedMs = Date.now() - queuedAt));
      }
      outgoing.end(body);
    }).catch((error) => ({ status: 0, headers: {}, body: "", socketError: error.message }));
    if ([0, 503].includes(response.status)) pool.urlIndex = urlIndex + 1;
    return { ...response, edge: url.host, queuedMs };
  }
}
