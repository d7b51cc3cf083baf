// @ts-check
// Polls each data source on its own, so that one that hangs or fails affects only its own panels.

import { showAcquirerHealth } from "./acquirers.js";
import { showCluster } from "./cluster.js";
import { showProblem } from "./dom.js";
import { PaymentSearch } from "./payment.js";
import { countOpenExceptions, showAcquirers, showExceptions, showSettledBatches } from "./settlement.js";
import { Source } from "./source.js";
import { showSummary } from "./summary.js";
import { TrafficCharts, parseScrape, showMerchants } from "./traffic.js";

/** @import { SamplesByNode, Status } from "./cluster.js" */

const AGE_CHECK_PERIOD_MS = 200;

/** @type {Map<Source<any>, string[]>} */
const panelIdsBySource = new Map();

/** @type {(path: string, periodMs: number, maxAgeMs: number, panelIds: string[], onBody: (body: any) => void) => Source<any>} */
function addSource(path, periodMs, maxAgeMs, panelIds, onBody) {
  const source = new Source(path, periodMs, maxAgeMs, ({ body, error }) => {
    if (error === undefined) {
      onBody(body);
    }
    showFreshness();
  });
  panelIdsBySource.set(source, panelIds);
  return source;
}

const charts = new TrafficCharts();
const search = new PaymentSearch();
/** @type {SamplesByNode} */
let lastSamples = new Map();

const metrics = addSource("/console/metrics", 700, 4000, ["throughput", "latency", "merchants", "acquirers"], (body) => {
  const scrape = parseScrape(body);
  lastSamples = scrape.samplesByNode;
  charts.addScrape(scrape);
  showMerchants(lastSamples);
  showAcquirerHealth(lastSamples);
});
/** @type {() => SamplesByNode} */
const getSamples = () => (metrics.isStale() ? new Map() : lastSamples);

/** @type {Source<Status>} */
const status = addSource("/console/status", 500, 2000, ["sites", "slow-nodes", "links", "shards", "history"],
  (body) => showCluster(body, getSamples()));
const settlement = addSource("/console/v1/settlement", 2000, 5000, ["backlog", "open-batches"],
  (body) => showAcquirers(body, status.getCurrentBody()));
addSource("/console/v1/settlement/batches?limit=2", 5000, 12_000, ["settled-batches"], showSettledBatches);
addSource("/console/v1/settlement/exceptions", 5000, 12_000, ["exceptions"],
  (body) => showExceptions(body, countOpenExceptions(settlement.getCurrentBody())));

/** Runs on a timer too, because a request to a frozen node neither succeeds nor fails. */
function showFreshness() {
  document.body.classList.toggle("stale", status.isStale());
  showSummary(status, getSamples(), countOpenExceptions(settlement.getCurrentBody()));
  panelIdsBySource.forEach((panelIds, source) =>
    panelIds.forEach((panelId) => showProblem(panelId, source.findProblem())));
  search.showFreshness();
}

setInterval(showFreshness, AGE_CHECK_PERIOD_MS);
