// @ts-check
// Throughput and latency, from differences between successive scrapes of the gateways' counters.

import { createBadge, createElement, createTable, formatCount, getPanel, showContent } from "./dom.js";

/** @import { Tone } from "./dom.js" */
/** @typedef {{name: string, label: string, value: number}} Sample A metric has at most one label. */
/** @typedef {{timeMs: number, samplesByNode: Map<string, Sample[]>}} Scrape */
/** @typedef {{timeMs: number, rates: Map<string, number>, buckets: Map<string, number>}} Point */
/** @typedef {{label: string, tone: Tone, getValue: (point: Point) => number | undefined}} Series */

const WINDOW_MS = 120_000;
const MERCHANT_ROW_COUNT = 6;
const CHART = { height: 150, left: 52, top: 8, bottom: 18 };

/** @type {(rates: Map<string, number>, statuses: string[]) => number} */
const sumRates = (rates, statuses) => statuses.reduce((sum, status) => sum + (rates.get(status) ?? 0), 0);

/** @type {(label: string, tone: Tone, ...statuses: string[]) => Series} */
const createRateSeries = (label, tone, ...statuses) => ({
  label, tone, getValue: ({ rates }) => (rates.size === 0 ? undefined : sumRates(rates, statuses)),
});

const THROUGHPUT_SERIES = [
  createRateSeries("succeeded", "good", "200"),
  createRateSeries("declined or failed", "neutral", "402"),
  createRateSeries("pending", "warning", "202"),
  createRateSeries("refused", "bad", "429", "500", "503"),
];

/** @type {Series[]} */
const LATENCY_SERIES = [
  { label: "p50", tone: "neutral", getValue: ({ buckets }) => estimateQuantileMs(buckets, 0.5) },
  { label: "p99", tone: "warning", getValue: ({ buckets }) => estimateQuantileMs(buckets, 0.99) },
];

/** @type {(body: {time_ms: number, samples_by_node: Record<string, string[]>}) => Scrape} */
export function parseScrape(body) {
  /** @type {(line: string) => Sample} */
  const parseSample = (line) => {
    const [, name = "", label = "", value] = /^(\w+)(?:\{\w+="([^"]*)".*\})? (\S+)$/.exec(line) ?? [];
    return { name, label, value: Number(value) };
  };
  const entries = Object.entries(body.samples_by_node);
  return {
    timeMs: body.time_ms,
    samplesByNode: new Map(entries.map(([node, lines]) => [node, lines.map(parseSample)])),
  };
}

/** @type {(samplesByNode: Map<string, Sample[]>) => void} */
export function showMerchants(samplesByNode) {
  const samples = [...samplesByNode.values()].flat()
    .filter(({ name }) => name === "lantern_gateway_merchant_request_rate");
  showContent("merchants", createTable(
    ["Merchant", "Requests a second"],
    [...Map.groupBy(samples, ({ label }) => label)]
      .map(([merchant, group]) => ({ merchant, rate: group.reduce((sum, { value }) => sum + value, 0) }))
      .sort((first, second) => second.rate - first.rate)
      .slice(0, MERCHANT_ROW_COUNT)
      .map(({ merchant, rate }) => [merchant, formatCount(rate)])));
}

/** Keeps the last two minutes of traffic, and draws them. */
export class TrafficCharts {
  /** @type {Point[]} */
  #points = [];
  /** @type {Scrape | undefined} */
  #previousScrape;

  /** @param {Scrape} scrape */
  addScrape(scrape) {
    const previous = this.#previousScrape;
    this.#previousScrape = scrape;
    if (previous !== undefined && scrape.timeMs > previous.timeMs) {
      const { timeMs } = scrape;
      this.#points = [
        ...this.#points.filter((point) => timeMs - point.timeMs <= WINDOW_MS),
        {
          timeMs,
          rates: computeRates(previous, scrape, "lantern_gateway_responses_total"),
          buckets: computeRates(previous, scrape, "lantern_gateway_added_latency_seconds_bucket"),
        },
      ];
    }
    showChart("throughput", this.#points, THROUGHPUT_SERIES, scrape.timeMs);
    showChart("latency", this.#points, LATENCY_SERIES, scrape.timeMs);
  }
}

/**
 * Sums a counter's rate by label, over the nodes that are in both scrapes and did not restart.
 * @type {(previous: Scrape, current: Scrape, metric: string) => Map<string, number>}
 */
function computeRates(previous, current, metric) {
  const seconds = (current.timeMs - previous.timeMs) / 1000;
  const rates = new Map();
  for (const [node, samples] of current.samplesByNode) {
    for (const { label, value } of samples.filter(({ name }) => name === metric)) {
      const before = previous.samplesByNode.get(node)?.find((s) => s.name === metric && s.label === label);
      rates.set(label, (rates.get(label) ?? 0) + Math.max(0, value - (before?.value ?? value)) / seconds);
    }
  }
  return rates;
}

/**
 * Interpolates within cumulative buckets, which are in ascending order and end with +Inf.
 * @type {(buckets: Map<string, number>, quantile: number) => number | undefined}
 */
function estimateQuantileMs(buckets, quantile) {
  const rank = quantile * (buckets.get("+Inf") ?? 0);
  if (rank === 0) {
    return undefined;
  }
  let [lowerBound, lowerCount] = [0, 0];
  for (const [label, count] of buckets) {
    const bound = label === "+Inf" ? lowerBound : Number(label);
    if (count >= rank) {
      return 1000 * (lowerBound + (bound - lowerBound) * (rank - lowerCount) / (count - lowerCount));
    }
    [lowerBound, lowerCount] = [bound, count];
  }
  return undefined;
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => SVGElement} */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, `${value}`));
  shape.append(...children);
  return shape;
}

/** @type {(panelId: string, points: Point[], seriesList: Series[], nowMs: number) => void} */
function showChart(panelId, points, seriesList, nowMs) {
  const { height, left, top, bottom } = CHART;
  const width = getPanel(panelId).clientWidth;
  const peak = Math.max(10, ...seriesList.flatMap((s) => points.map((point) => s.getValue(point) ?? 0)));
  const step = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / step) * step;
  /** @type {(timeMs: number) => number} */
  const toX = (timeMs) => width - (width - left) * (nowMs - timeMs) / WINDOW_MS;
  /** @type {(value: number) => number} */
  const toY = (value) => top + (height - top - bottom) * (1 - value / maximum);
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: left, x2: width, y1: toY(value), y2: toY(value) }),
    createShape("text", { x: left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatCount(value)),
  ]);
  const lines = seriesList.map(({ tone, getValue }) => createShape("polyline", {
    class: tone,
    points: points.flatMap((point) => {
      const value = getValue(point);
      return value === undefined ? [] : [`${toX(point.timeMs)},${toY(value)}`];
    }).join(" "),
  }));
  const lastPoint = points.at(-1);
  const legend = seriesList.map(({ label, tone, getValue }) => {
    const value = lastPoint && getValue(lastPoint);
    return createBadge(tone, `${label} ${value === undefined ? "–" : formatCount(value)}`);
  });
  showContent(panelId,
    createElement("div", "", ...legend),
    createShape("svg", { viewBox: `0 0 ${width} ${height}`, "aria-hidden": "true" }, ...grid, ...lines,
      createShape("text", { x: left, y: height - 2 }, "2 min ago"),
      createShape("text", { x: width, y: height - 2, "text-anchor": "end" }, "now")));
}
