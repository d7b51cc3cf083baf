// @ts-check
// One payment's timeline. The query is kept in the page's URL, so that it can be shared.

import {
  createBadge, createElement, createTable, createText, createTimelineLink, formatDuration, formatLabel,
  getPanel, showContent, showProblem,
} from "./dom.js";
import { Source } from "./source.js";

/** @import { Content } from "./dom.js" */
/**
 * @typedef {{time_ms: number, epoch: ?number, operation: string, step: string, reference: string,
 *     formatted_amount: string, batch_id: ?number, transaction_id: ?string, source: ?string,
 *     decline_reason: ?string, time_in_doubt_ms: ?number, settled: boolean, remedy: ?string}} Entry
 */
/**
 * @typedef {{id: string, merchant_id: ?string, idempotency_key: ?string, formatted_amount: string,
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
  const { id, outcome, merchant_id, same_key_payment_id } = timeline;
  const owner = merchant_id === null ? "" : `merchant ${merchant_id}, key ${timeline.idempotency_key}, `;
  return [
    createElement("p", "",
      createBadge("neutral", id),
      createBadge("neutral", timeline.formatted_amount),
      createBadge(outcome === "approved" ? "good" : "warning", formatLabel(outcome)),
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
        new Date(entry.time_ms).toISOString(),
        `${entry.epoch ?? "–"}`,
        formatLabel(entry.operation),
        formatLabel(entry.step),
        entry.formatted_amount,
        describeDetails(entry),
        entry.batch_id === null ? "–" : `${entry.batch_id}${entry.settled ? ", settled" : ""}`,
        entry.reference,
        entry.transaction_id ?? "–",
      ])),
  ];
}

/** @type {(entry: Entry) => string} */
function describeDetails({ decline_reason, remedy, source, time_in_doubt_ms }) {
  const details = [
    decline_reason,
    remedy,
    time_in_doubt_ms === null ? null : `in doubt for ${formatDuration(time_in_doubt_ms)}`,
    source === null || source === "attempt" ? null : `decided by ${source}`,
  ];
  return formatLabel(details.filter((detail) => detail !== null).join(", ")) || "–";
}
