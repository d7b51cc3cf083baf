// @ts-check
// The header: whether payments are served, and what needs an operator.

import { describeDegradedAcquirers } from "./acquirers.js";
import { findLeaseEpoch } from "./cluster.js";
import {
  createBadge, createElement, createLink, formatCount, formatDuration, formatQuantity, showContent,
} from "./dom.js";
import { SETTINGS } from "./settings.js";
import { ResponseError } from "./source.js";

/** @import { SamplesByNode, Status } from "./cluster.js" */
/** @import { Content } from "./dom.js" */
/** @import { Source } from "./source.js" */

const MAX_ARCHIVE_AGE_MS = 300_000;
const WARNING_UNSERVED_PERCENT = 5;

/** @type {(source: Source<Status>, samples: SamplesByNode, exceptionCount: number) => void} */
export function showSummary(source, samples, exceptionCount) {
  if (source.isStale()) {
    showContent("summary", ...describeWitnessFault(source, samples));
  } else if (source.body !== undefined) {
    showContent("summary", ...describeStatus(source.body),
      ...describeDegradedAcquirers(samples).map((text) => createBadge("warning", text)),
      exceptionCount > 0 ? createBadge("warning", formatQuantity(exceptionCount, "open exception")) : "");
  }
}

/** @type {(status: Status) => Content[]} */
function describeStatus(status) {
  const isMoving = status.incoming_site !== null;
  const silentCount = status.unresponsive_shards.length;
  const inDoubtText = `${formatCount(status.in_doubt_count)} in doubt`;
  const failedNodes = status.nodes.filter((node) => node.in_service && node.fault !== null);
  const slowNodes = status.nodes.filter((node) => node.in_service && node.fault === null && node.speed?.slowness);
  return [
    describePayments(status),
    isMoving
      ? createBadge("warning", `Epoch ${status.epoch} is ${status.phase}, moving to site `
          + `${status.incoming_site}: ${status.transition_reason}`)
      : createBadge("neutral", `Epoch ${status.epoch}: site ${status.active_site} is active`),
    !isMoving && describeStandby(status),
    silentCount > 0
      ? createBadge("warning", `About ${inDoubtText}; ${silentCount} of the shards did not respond`)
      : createBadge(status.in_doubt_count > 0 ? "warning" : "muted", inDoubtText),
    status.unreachable_acquirers.length > 0
      && createBadge("bad", `Unreachable acquirers: ${status.unreachable_acquirers.join(", ")}`),
    failedNodes.length > 0 && createBadge("warning", failedNodes.length === 1
      ? `${failedNodes[0].name} ${failedNodes[0].fault}` : `${failedNodes.length} nodes have failed`),
    slowNodes.length > 0 && createBadge("warning", `Slow: ${slowNodes.map(({ name }) => name).join(", ")}`),
    status.retired_site !== null && createBadge("bad", `Site ${status.retired_site} is retired`),
    status.upgrade_waiting_for.length > 0 && createBadge("warning",
      `The upgrade waits for ${status.upgrade_waiting_for.join(", ")} (older release, or down)`),
    describeArchive(status.archive_age_ms),
  ].filter((badge) => badge !== false);
}

/** @type {(status: Status) => Content} */
function describePayments({ payments: { state, causes, unserved_percent } }) {
  if (state !== "served") {
    return createBadge("bad",
      `Payments are not ${state === "partly_served" ? "fully " : ""}served: ${causes.join("; ")}`);
  }
  return unserved_percent < WARNING_UNSERVED_PERCENT
    ? createBadge("good", "Payments are served")
    : createBadge("warning", `Payments are served, but ${unserved_percent}% of requests are refused or pending, or fail`);
}

/** @type {(status: Status) => Content} */
function describeStandby({ takeover_obstacle, standby_in_sync }) {
  if (takeover_obstacle !== null) {
    return createBadge("bad", `The standby cannot take over: ${takeover_obstacle}`);
  }
  return standby_in_sync
    ? createBadge("good", "The standby can take over")
    : createBadge("warning", "The standby is not in sync, and must copy entries to take over");
}

/** @type {(ageMs: ?number) => Content | false} */
function describeArchive(ageMs) {
  if (ageMs === null) {
    return createBadge("muted", "No complete archive reported");
  }
  return ageMs > MAX_ARCHIVE_AGE_MS
    && createBadge("warning", `The archive was last complete ${formatDuration(ageMs)} ago`);
}

/** @type {(source: Source<Status>, samples: SamplesByNode) => Content[]} */
function describeWitnessFault(source, samples) {
  const { error } = source;
  const cause = error instanceof ResponseError ? `has no status: ${error.message}` : "does not respond";
  return [
    createBadge("bad", `${SETTINGS.witness} ${cause}. ${source.describeAge()}`),
    describeLeases(error instanceof ResponseError ? samples : new Map()),
    createElement("span", "muted", "Other consoles: ",
      ...Object.entries(SETTINGS.other_console_urls)
        .flatMap(([name, url]) => [createLink(url + location.search, name), " "])),
  ];
}

/**
 * A witness that has lost its group can still ask the gateways for their leases.
 * @type {(samples: SamplesByNode) => Content}
 */
function describeLeases(samples) {
  const epochs = SETTINGS.gateways.map((gateway) => findLeaseEpoch(samples, gateway));
  const holders = SETTINGS.gateways.filter((_, index) => (epochs[index] ?? 0) > 0);
  if (epochs.every((epoch) => epoch === 0)) {
    return createBadge("bad", "Payments are not served: no gateway has a lease, which takes two witnesses");
  }
  return createBadge("warning", "Payments continue only while two of the three witnesses work"
    + (holders.length > 0 ? `; ${holders.join(", ")} just reported a lease` : ""));
}
