// @ts-check
// The recovery backlog, the batches and the exceptions. docs/settlement.md describes the data.

import {
  createElement, createTable, createText, createTimelineLink, formatAmount, formatCount, formatDuration,
  formatLabel, formatQuantity, formatTime, showContent,
} from "./dom.js";

/** @import { Status } from "./cluster.js" */
/** @import { Content } from "./dom.js" */
/**
 * @typedef {{currency: string, charge_count: number, charge_amount: number, refund_count: number,
 *     refund_amount: number}} Total
 */
/**
 * @typedef {{acquirer: string, in_doubt_count: number, resolution_estimate_ms?: number | null,
 *     deferred_count: number, void_count: number, watched_void_count: number, oldest_void_age_ms: number,
 *     open_exception_count: number, next_cutoff: string, cutoff_at_risk: boolean,
 *     batch: {id: number, stage: string, totals: Total[]}}} AcquirerStatus
 */
/**
 * @typedef {{acquirer: string, id: number, settled_at: string, ledger_totals: Total[],
 *     reported_totals: Total[], fees: Record<string, number>, difference_count: number}} SettledBatch
 */
/**
 * @typedef {{id: string, acquirer: string, kind: string, remedy: string, raised_at: string,
 *     batch_id: number, amounts?: Record<string, number>,
 *     transaction: ?{reference: string, amount: number, currency: string}}} Exception
 */

/** @type {(count: number) => HTMLElement} */
const createBacklogCount = (count) => createText(count > 0 ? "warning" : "muted", formatCount(count));

/** @type {(totals: Total[]) => string} */
const countCharges = (totals) => formatCount(totals.reduce((sum, total) => sum + total.charge_count, 0));

/** @type {(amountsByCurrency: [string, number][]) => string} */
const formatAmounts = (amountsByCurrency) =>
  amountsByCurrency.map(([currency, amount]) => formatAmount(amount, currency)).join("; ") || "–";

/** @type {(totals: Total[]) => string} */
const formatNetAmounts = (totals) => formatAmounts(totals
  .toSorted((first, second) => first.currency.localeCompare(second.currency))
  .map((total) => [total.currency, total.charge_amount - total.refund_amount]));

/**
 * The estimate assumes that inquiries are answered, so it needs a link that is known to work.
 * @type {(acquirer: AcquirerStatus, cluster: Status | undefined) => Content}
 */
function describeInquiryTime({ acquirer, in_doubt_count, resolution_estimate_ms }, cluster) {
  if (cluster?.unreachable_acquirers.includes(acquirer)) {
    return createText("bad", "unreachable");
  }
  const activeSite = cluster?.sites.find(({ name }) => name === cluster.active_site);
  return in_doubt_count > 0 && typeof resolution_estimate_ms === "number"
    && activeSite?.reachable_acquirers?.includes(acquirer)
    ? `at least ${formatDuration(Math.max(1, resolution_estimate_ms))}` : "–";
}

/** @type {(body: {acquirers: AcquirerStatus[]}, cluster: Status | undefined) => void} */
export function showAcquirers({ acquirers }, cluster) {
  showContent("backlog", createTable(
    ["Acquirer", "In doubt", "Time to resolve", "Deferred", "Voids queued", "Oldest void", "Voids repeating"],
    acquirers.map((status) => [
      status.acquirer,
      createBacklogCount(status.in_doubt_count),
      describeInquiryTime(status, cluster),
      createBacklogCount(status.deferred_count),
      createBacklogCount(status.void_count),
      status.void_count > 0 ? formatDuration(status.oldest_void_age_ms) : "–",
      createBacklogCount(status.watched_void_count),
    ])));
  showContent("open-batches", createTable(
    ["Acquirer", "Batch", "Stage", "Charges", "Exceptions", "Next cutoff", "Net amount"],
    acquirers.map(({ acquirer, batch, next_cutoff, cutoff_at_risk, open_exception_count }) => [
      acquirer,
      `${batch.id}`,
      batch.stage,
      countCharges(batch.totals),
      createBacklogCount(open_exception_count),
      cutoff_at_risk ? createText("bad", `${formatTime(next_cutoff)}, at risk`) : formatTime(next_cutoff),
      formatNetAmounts(batch.totals),
    ])));
}

/** @type {(body: {batches: SettledBatch[]}) => void} */
export function showSettledBatches({ batches }) {
  const caption = batches.length === 0 ? "" : `Each acquirer's latest batches, ${batches.length} in all`;
  showContent("settled-batches", createElement("p", "muted", caption), createTable(
    ["Acquirer", "Batch", "Settled", "Charges", "Differences", "Amounts"],
    batches.map((batch) => {
      const [ledgerText, reportedText] = [batch.ledger_totals, batch.reported_totals].map(formatNetAmounts);
      return [
        batch.acquirer,
        `${batch.id}`,
        formatTime(batch.settled_at),
        countCharges(batch.ledger_totals),
        createBacklogCount(batch.difference_count),
        createElement("div", "",
          createElement("div", "", `Net ${ledgerText}`),
          reportedText === ledgerText ? "" : createElement("div", "warning", `Acquirer's net ${reportedText}`),
          createElement("div", "muted", `Fees ${formatAmounts(Object.entries(batch.fees))}`)),
      ];
    })));
}

/**
 * Returns 0 without a current response.
 * @type {(body: {acquirers: AcquirerStatus[]} | undefined) => number}
 */
export const countOpenExceptions = (body) =>
  body?.acquirers.reduce((sum, status) => sum + status.open_exception_count, 0) ?? 0;

/** @type {(body: {exceptions: Exception[], next_cursor: ?string}, openCount: number) => void} */
export function showExceptions({ exceptions, next_cursor }, openCount) {
  const table = createTable(
    ["Raised", "Acquirer", "Batch", "Kind", "Amount", "Remedy", "Reference", "Id"],
    exceptions
      .toSorted((first, second) => Date.parse(second.raised_at) - Date.parse(first.raised_at))
      .map(({ raised_at, acquirer, batch_id, kind, amounts, remedy, transaction, id }) => [
        formatTime(raised_at),
        acquirer,
        `${batch_id || "–"}`,
        formatLabel(kind),
        formatAmounts(transaction === null
          ? Object.entries(amounts ?? {}) : [[transaction.currency, transaction.amount]]),
        formatLabel(remedy),
        transaction === null ? "–" : createTimelineLink(transaction.reference),
        id,
      ]));
  const totalText = openCount > exceptions.length ? ` of ${formatCount(openCount)}` : "";
  const caption = next_cursor === null
    ? formatQuantity(exceptions.length, "open exception")
    : `Showing ${formatCount(exceptions.length)}${totalText}. 'lantern settlement exceptions' lists all.`;
  showContent("exceptions",
    createElement("p", "warning", exceptions.length === 0 && next_cursor === null ? "" : caption), table);
}
