// @ts-check
// Polls one route, and knows at every moment whether its last response is still current.

import { formatDuration } from "./dom.js";

const REQUEST_TIMEOUT_MS = 15_000;

/** The witness answered with an error. Any other failure means that it did not answer. */
export class ResponseError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @template T */
export class Source {
  /** @type {T | undefined} The last successful response. */
  body;
  /** @type {unknown} The failure of the last request, if it failed. */
  error;
  #maxAgeMs;
  /** When the request for `body` was sent, or else when polling started. */
  #timeMs = Date.now();
  #stopSignal = new AbortController();

  /**
   * @param {string} path
   * @param {number} periodMs the pause between a response and the next request
   * @param {number} maxAgeMs the age at which a response is stale, even if no request has failed
   * @param {(source: Source<T>) => void} onResult runs after each request, and never after `stop`
   */
  constructor(path, periodMs, maxAgeMs, onResult) {
    this.#maxAgeMs = maxAgeMs;
    void this.#pollRoute(path, periodMs, onResult);
  }

  stop() {
    this.#stopSignal.abort();
  }

  isStale() {
    return this.error !== undefined || Date.now() - this.#timeMs > this.#maxAgeMs;
  }

  getCurrentBody() {
    return this.isStale() ? undefined : this.body;
  }

  describeAge() {
    return this.body === undefined ? "" : `The data is ${formatDuration(Date.now() - this.#timeMs)} old.`;
  }

  /** Returns why the source is stale, with the age of its data, or nothing if it is not. */
  findProblem() {
    const cause = this.error instanceof ResponseError ? `Error: ${this.error.message}` : "No response.";
    return this.isStale() ? `${this.describeAge()} ${cause}`.trim() : undefined;
  }

  /** @type {(path: string, periodMs: number, onResult: (source: Source<T>) => void) => Promise<void>} */
  async #pollRoute(path, periodMs, onResult) {
    const { signal } = this.#stopSignal;
    while (!signal.aborted) {
      const requestTimeMs = Date.now();
      try {
        this.body = await fetchJson(path, signal);
        this.error = undefined;
        this.#timeMs = requestTimeMs;
      } catch (error) {
        this.error = error;
      }
      if (!signal.aborted) {
        onResult(this);
        await new Promise((resolve) => { setTimeout(resolve, periodMs); });
      }
    }
  }
}

/** @type {(path: string, stopSignal: AbortSignal) => Promise<any>} */
async function fetchJson(path, stopSignal) {
  const signal = AbortSignal.any([stopSignal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  // A relative URL would inherit credentials from the page's, which fetch rejects.
  const response = await fetch(location.origin + path, { signal });
  const body = await response.json();
  if (!response.ok) {
    throw new ResponseError(response.status, body.error);
  }
  return body;
}
