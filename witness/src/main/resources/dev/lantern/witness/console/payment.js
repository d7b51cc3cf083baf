// @ts-check
// One payment's timeline. The query is kept in the page's URL, so that it can be shared.

import {
  createBadge, createElement, createTable, createText, createTimelineLink, formatAmount, formatDuration,
  formatLabel, formatTime, getPanel, showContent, showProblem,
} from "./dom.js";
import { Source } from "./source.js";

/** @import { Content } from "./dom.js" */
/**
 * @typedef {{time_ms: number, epoch: ?number, operation: string, step: string, reference: string,
 *     amount: number, currency?: string, batch_id: ?number, transaction_id: ?string, source: ?string,
 *     decline_reason: ?string, time_queued_ms?: ?number, time_in_doubt_ms: ?number, settled: boolean,
 *     remedy: ?string}} Entry
 */
/**
 * @typedef {{id: string, merchant_id: ?string, idempotency_key: ?string, amount: number, currency: string,
 *     amount_captured: number, amount_refunded: number, amount_refunding: number,
 *     status: string, outcome: string, acquirer: string, shard: number, in_doubt: boolean,
 *     settled: boolean, same_key_payment_id: ?string, exceptions_complete: boolean,
 *     entries: Entry[]}} Timeline
 */

const PANEL_ID = "payment";
const REFRESH_PERIOD_MS = 2000;
const MAX_AGE_MS = 8000;

/** Each form is a search of its own, so that a value left in the other cannot affect it. */
export class PaymentSearch {
  /** @type {Source<Timeline> | undefined} */
  #source;

  constructor() {
    for (const form of document.forms) {
      form.addEventListener("submit", (event) => {
        event.preventDefault();
        // Keys are exact, so only the ids are trimmed.
        const query = new URLSearchParams([...form.querySelectorAll("input")]
          .map(({ name, value }) => [name, name === "key" ? value : value.trim()]));
        history.pushState(null, "", `?${query}`);
        this.#searchByUrl();
      });
    }
    addEventListener("popstate", () => this.#searchByUrl());
    this.#searchByUrl();
  }

  showFreshness() {
    showProblem(PANEL_ID, this.#source?.findProblem());
  }

  #searchByUrl() {
    this.#source?.stop();
    this.#source = undefined;
    const query = new URLSearchParams(location.search);
    const inputs = [...document.querySelectorAll("input")];
    inputs.forEach((input) => { input.value = query.get(input.name) ?? ""; });
    if (inputs.every(({ value }) => value === "")) {
      showContent(PANEL_ID);
      return;
    }
    showContent(PANEL_ID, createText("muted", "Searching"));
    let isFirstResult = true;
    this.#source = new Source(`/console/v1/ledger/timeline?${query}`, REFRESH_PERIOD_MS, MAX_AGE_MS, ({ body }) => {
      showContent(PANEL_ID, ...(body === undefined ? [] : describeTimeline(body)));
      this.showFreshness();
      if (isFirstResult) {
        getPanel(PANEL_ID).scrollIntoView({ block: "nearest" });
      }
      isFirstResult = false;
    });
  }
}

/** @type {(timeline: Timeline) => Content[]} */
function describeTimeline(timeline) {
  const { id, merchant_id, same_key_payment_id } = timeline;
  const owner = merchant_id === null ? "" : `merchant ${merchant_id}, key ${timeline.idempotency_key}, `;
  return [
    createElement("p", "",
      createBadge("neutral", id),
      createBadge("neutral", formatAmount(timeline.amount, timeline.currency)),
      ...describeState(timeline),
      ...(timeline.in_doubt ? [createBadge("warning", "in doubt")] : []),
      ...(timeline.settled ? [createBadge("good", "settled")] : []),
      ...(timeline.entries.some(({ step }) => step === "exception")
        ? [createBadge("bad", "the acquirer's records differed")] : [])),
    createElement("p", "",
      `Status ${timeline.status}, ${owner}acquirer ${timeline.acquirer}, shard ${timeline.shard}`),
    same_key_payment_id === null ? "" : createElement("p", "warning",
      "The same key in another encoding belongs to ", createTimelineLink(same_key_payment_id)),
    timeline.exceptions_complete ? "" : createElement("p", "warning",
      "The shard has too many exceptions to search. Run 'lantern settlement exceptions --all'."),
    createTable(
      ["Time", "Epoch", "Operation", "Step", "Amount", "Details", "Batch", "Reference", "Transaction"],
      timeline.entries.map((entry) => [
        formatTime(entry.time_ms, true),
        `${entry.epoch ?? "–"}`,
        formatLabel(entry.operation),
        formatLabel(entry.step),
        // A gateway of release 0.3.0 sends no currency in an entry.
        formatAmount(entry.amount, entry.currency ?? timeline.currency),
        describeDetails(entry),
        entry.batch_id === null ? "–" : `${entry.batch_id}${entry.settled ? ", settled" : ""}`,
        entry.reference,
        entry.transaction_id ?? "–",
      ])),
  ];
}

/**
 * Describes what became of the amount. Only a payment that is captured and kept in full is green.
 * @type {(timeline: Timeline) => Content[]}
 */
function describeState(timeline) {
  const { amount, currency, amount_captured, amount_refunded, amount_refunding, status, outcome, entries } = timeline;
  if (outcome !== "approved") {
    const decision = entries.find(({ operation, source }) =>
      source !== null && ["sale", "authorization"].includes(operation));
    const reason = decision?.decline_reason ?? decision?.step ?? outcome;
    return [
      createBadge("warning", formatLabel(reason === outcome ? outcome : `${outcome}: ${reason}`)),
      status === "canceled" ? createBadge("warning", status) : "",
    ];
  }
  if (status === "canceled") {
    return [createBadge("warning", entries.some(({ operation }) => operation === "expiry") ? "expired" : status)];
  }
  if (status !== "succeeded") {
    return [createBadge("neutral", `authorized, ${status === "processing" ? "capture pending" : "not captured"}`)];
  }
  /** @type {(label: string, minorUnits: number) => Content[]} */
  const describeAmount = (label, minorUnits) =>
    (minorUnits > 0 ? [createBadge("warning", `${label} ${formatAmount(minorUnits, currency)}`)] : []);
  const badges = [
    ...(amount_captured < amount ? describeAmount("partly captured", amount_captured) : []),
    ...describeAmount(amount_refunded < amount_captured ? "partly refunded" : "refunded", amount_refunded),
    ...describeAmount("refund pending", amount_refunding),
  ];
  return badges.length > 0 ? badges : [createBadge("good", status)];
}

/** @type {(entry: Entry) => string} */
function describeDetails({ decline_reason, remedy, source, time_queued_ms, time_in_doubt_ms }) {
  const details = [
    decline_reason,
    remedy,
    typeof time_queued_ms === "number" ? `queued for ${formatDuration(time_queued_ms)}` : null,
    time_in_doubt_ms === null ? null : `in doubt for ${formatDuration(time_in_doubt_ms)}`,
    source === null || source === "attempt" ? null : `decided by ${source}`,
  ];
  return formatLabel(details.filter((detail) => detail !== null).join(", ")) || "–";
}
