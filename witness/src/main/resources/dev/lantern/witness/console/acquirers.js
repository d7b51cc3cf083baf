// @ts-check
// The acquirers' weights, latencies and error rates, as the gateways that hold a lease measure them.

import { findLeaseEpoch } from "./cluster.js";
import { createTable, createText, formatCount, showContent } from "./dom.js";
import { SETTINGS } from "./settings.js";

/** @import { SamplesByNode } from "./cluster.js" */
/** @typedef {{name: string, weight: number, latencyMs: number, errorRatio: number}} AcquirerHealth */

/** The threshold of the alert LanternAcquirerDegraded. */
const DEGRADED_WEIGHT = 0.5;
/** The threshold of the alert LanternAcquirerFailing. */
const FAILING_ERROR_RATIO = 0.1;

/** @type {(ratio: number) => string} */
const formatPercent = (ratio) => `${Number((100 * ratio).toFixed(1))}%`;

/** @type {(health: AcquirerHealth) => boolean} */
const isDegraded = ({ weight, errorRatio }) => weight < DEGRADED_WEIGHT || errorRatio > FAILING_ERROR_RATIO;

/**
 * Returns the worst gateway's value of each figure. Omits an acquirer that no gateway reports.
 * @type {(samples: SamplesByNode) => AcquirerHealth[]}
 */
function listHealth(samples) {
  const activeSamples = SETTINGS.gateways
    .filter((gateway) => (findLeaseEpoch(samples, gateway) ?? 0) > 0)
    .flatMap((gateway) => samples.get(gateway) ?? []);
  return SETTINGS.acquirers.flatMap((acquirer) => {
    const [weights, latencies, errorRatios] = ["weight_ratio", "latency_seconds", "error_ratio"]
      .map((metric) => activeSamples
        .filter(({ name, label }) => name === `lantern_acquirer_${metric}` && label === acquirer)
        .map(({ value }) => value));
    return weights.length === 0 ? [] : [{
      name: acquirer,
      weight: Math.min(...weights),
      latencyMs: 1000 * Math.max(0, ...latencies),
      errorRatio: Math.max(0, ...errorRatios),
    }];
  });
}

/** @type {(latencyMs: number) => string} */
const formatLatency = (latencyMs) => (latencyMs > 0 ? `${formatCount(latencyMs)} ms` : "–");

/** @type {(samples: SamplesByNode) => string[]} */
export const describeDegradedAcquirers = (samples) => listHealth(samples)
  .filter(isDegraded)
  .map(({ name, weight, latencyMs, errorRatio }) => `Acquirer ${name} is degraded: weight ${formatPercent(weight)}, `
    + `${latencyMs > 0 ? `latency ${formatLatency(latencyMs)}, ` : ""}errors ${formatPercent(errorRatio)}`);

/** @type {(samples: SamplesByNode) => void} */
export function showAcquirerHealth(samples) {
  showContent("acquirers", createTable(
    ["Acquirer", "Weight", "Mean latency", "Errors"],
    listHealth(samples).map((health) => [
      isDegraded(health) ? createText("warning", `${health.name} is degraded`) : health.name,
      formatPercent(health.weight),
      formatLatency(health.latencyMs),
      formatPercent(health.errorRatio),
    ])));
}
