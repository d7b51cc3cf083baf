// @ts-check
// The panels that show the witnesses' status, and the links and leases that the nodes report.

import {
  createBadge, createElement, createTable, createText, formatCount, formatTime, showContent,
} from "./dom.js";
import { SETTINGS } from "./settings.js";

/** @import { Content } from "./dom.js" */
/** @import { Sample } from "./traffic.js" */
/**
 * @typedef {{name: string, role: string, location: string, fault: ?string, in_service: boolean,
 *     rebuild: ?{description: string}, speed: ?{slowness: ?string, stalled_percents: number[]}}} ClusterNode
 */
/**
 * @typedef {{name: string, ingress_reachable: boolean, reachable_acquirer_count: number,
 *     reachable_acquirers: ?string[], live_gateway_count: number, servable_shard_count: number,
 *     slowness: ?string}} Site
 */
/**
 * @typedef {{shard: number, state: string, term: number, leader: ?string, in_sync: string[],
 *     standby_lag_entries: number}} Shard
 */
/**
 * @typedef {{epoch: number, active_site: ?string, phase: string, incoming_site: ?string,
 *     transition_reason: ?string,
 *     payments: {state: string, causes: string[], unserved_percent: number},
 *     takeover_obstacle: ?string, standby_in_sync: boolean, retired_site: ?string,
 *     upgrade_waiting_for: string[],
 *     unreachable_acquirers: string[], archive_age_ms: ?number, in_doubt_count: number,
 *     unresponsive_shards: number[], sites: Site[], nodes: ClusterNode[], shards: Shard[],
 *     epoch_history: {epoch: number, previous_site: string, active_site: string, reason: string,
 *         time: string}[],
 *     audit_log: {action: string, target: string, operator: string, reason: string,
 *         time: string}[]}} Status
 */
/** @typedef {Map<string, Sample[]>} SamplesByNode */

/** A node that was stalled for this share of a period is listed until the period is a minute old. */
const LISTED_STALLED_PERCENT = 10;

/** @type {(status: Status, samples: SamplesByNode) => void} */
export function showCluster(status, samples) {
  showContent("sites", createElement("div", "columns",
    ...status.sites.map((site) => createSite(status, site, samples)),
    createElement("div", "",
      createElement("h3", "", "Third location"), ...createNodes(status, "third", samples))));
  showContent("slow-nodes", createSlowNodeTable(status.nodes));
  showContent("links", createLinkTable(status.nodes, samples));
  showContent("shards", createShardTable(status));
  showContent("history", createHistoryTable(status));
}

/**
 * Returns 0 for a gateway without a lease, and nothing for a node that reported none.
 * @type {(samples: SamplesByNode, node: string) => number | undefined}
 */
export const findLeaseEpoch = (samples, node) =>
  samples.get(node)?.find(({ name }) => name === "lantern_gateway_lease_epoch")?.value;

/** @type {(status: Status, site: string) => string} */
function describeRole({ active_site, incoming_site, retired_site }, site) {
  if (incoming_site !== null) {
    return site === incoming_site ? "incoming" : "outgoing";
  }
  if (site === active_site) {
    return "active";
  }
  return site === retired_site ? "retired" : "standby";
}

/** @type {(status: Status, site: Site, samples: SamplesByNode) => HTMLElement} */
function createSite(status, site, samples) {
  /** @type {(isGood: boolean, text: string) => HTMLElement} */
  const createFact = (isGood, text) => createElement("div", isGood ? "muted" : "bad", text);
  const missingAcquirers = SETTINGS.acquirers.filter((name) => site.reachable_acquirers?.includes(name) === false);
  return createElement("div", "",
    createElement("h3", "", `Site ${site.name}: ${describeRole(status, site.name)}`),
    ...createNodes(status, site.name, samples),
    site.slowness ? createElement("div", "warning", `The site is slow: ${site.slowness}`) : "",
    createFact(site.ingress_reachable,
      `Merchants ${site.ingress_reachable ? "can" : "cannot"} reach it`),
    site.live_gateway_count === 0
      ? createFact(false, "No working gateway")
      : createFact(missingAcquirers.length === 0, missingAcquirers.length === 0
        ? `Reaches ${site.reachable_acquirer_count} acquirers`
        : `Cannot reach acquirer ${missingAcquirers.join(", ")}`),
    createFact(site.servable_shard_count === status.shards.length,
      `Can lead ${site.servable_shard_count} of ${status.shards.length} shards`));
}

/** @type {(status: Status, location: string, samples: SamplesByNode) => HTMLElement[]} */
function createNodes(status, location, samples) {
  return status.nodes.filter((node) => node.location === location).map((node) => {
    if (!node.in_service) {
      return createElement("div", "muted", `○ ${node.name} is not in service`);
    }
    if (node.fault !== null) {
      return createElement("div", "bad", `✕ ${node.name} ${node.fault}`);
    }
    if (node.rebuild !== null) {
      return createElement("div", "warning", `◐ ${node.name} is ${node.rebuild.description}`);
    }
    const epoch = findLeaseEpoch(samples, node.name);
    const leaseText = epoch === 0 ? " no lease" : ` lease of epoch ${epoch}`;
    return createElement("div", "",
      ...(node.speed?.slowness
        ? [createText("warning", `◐ ${node.name} is slow`)] : [createText("good", "● "), node.name]),
      epoch === undefined ? "" : createText(epoch > 0 ? "neutral" : "muted", leaseText));
  });
}

/** @type {(nodes: ClusterNode[]) => HTMLElement} */
function createSlowNodeTable(nodes) {
  return createTable(
    ["Node", "Stalled, % of each 5 s, oldest first", "Now"],
    nodes.flatMap(({ name, fault, speed }) =>
      (speed?.slowness || speed?.stalled_percents.some((percent) => percent >= LISTED_STALLED_PERCENT)
        ? [[name, speed.stalled_percents.join(" "),
          createText((fault ?? speed.slowness) ? "warning" : "muted", fault ?? speed.slowness ?? "not slow")]]
        : [])));
}

/** @type {(nodes: ClusterNode[], samples: SamplesByNode) => HTMLElement} */
function createLinkTable(nodes, samples) {
  const groups = [...Map.groupBy(nodes, ({ role, location }) =>
    (location === "third" ? role : `${location} ${role}`))];
  const rows = groups
    .filter(([, sources]) => sources[0].location !== "third")
    .map(([label, sources]) => [
      label, ...groups.map(([, destinations]) => createLinkCell(sources, destinations, samples))]);
  return createTable(["From", ...groups.map(([label]) => label)], rows);
}

/** @type {(sources: ClusterNode[], destinations: ClusterNode[], samples: SamplesByNode) => Content} */
function createLinkCell(sources, destinations, samples) {
  const peers = new Set(destinations.map(({ name }) => name));
  const links = sources
    .flatMap(({ name }) => samples.get(name) ?? [])
    .filter(({ name, label }) => name === "lantern_peer_reachable" && peers.has(label));
  if (links.length === 0) {
    return createText("muted", "no data");
  }
  const workingCount = links.filter(({ value }) => value === 1).length;
  const degradedTone = workingCount === 0 ? "bad" : "warning";
  return createBadge(
    workingCount === links.length ? "good" : degradedTone, `${workingCount} of ${links.length}`);
}

/** @type {(status: Status) => HTMLElement} */
function createShardTable(status) {
  return createTable(
    ["Shard", "State", "Term", "Leader", "Standby lag, entries", "Followers in sync"],
    status.shards.map((shard) => [
      `${shard.shard}`,
      createText(shard.state === "serving" ? "good" : "bad", shard.state),
      `${shard.term}`,
      shard.leader ?? "none",
      createText(shard.standby_lag_entries > 0 ? "warning" : "muted",
        formatCount(shard.standby_lag_entries)),
      shard.in_sync.filter((node) => node !== shard.leader).sort().join(", "),
    ]));
}

/** @type {(status: Status) => HTMLElement} */
function createHistoryTable(status) {
  const events = [
    ...status.epoch_history.map(({ time, epoch, previous_site, active_site, reason }) =>
      ({ time, reason, text: `Epoch ${epoch}: ${previous_site} → ${active_site}` })),
    ...status.audit_log.map(({ time, action, target, operator, reason }) =>
      ({ time, reason: `${operator}: ${reason}`, text: `${action} ${target}` })),
  ].sort((first, second) => Date.parse(second.time) - Date.parse(first.time));
  return createTable(
    ["Time", "Event", "Reason"], events.map(({ time, text, reason }) => [formatTime(time), text, reason]));
}
