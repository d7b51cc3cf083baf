// The promises that concern time: fencing, epochs, the length of a takeover and the rate limits.

/**
 * @typedef {import("./record.js").Exchange} Exchange
 * @typedef {import("./record.js").TimelineEntry} TimelineEntry
 * @typedef {{exchanges: Exchange[], timeline: TimelineEntry[], inquiryTimes: number[]}} Observations
 * @typedef {{violations: string[], measurements: string[]}} Result
 */

const MAX_FENCING_MS = 3000;
const MAX_REFUSAL_MS = 30_000;
const MAX_INQUIRIES_PER_SECOND = 500;
const MAX_ADDED_LATENCY_MS = 500;
const MERCHANT_RATE_INTERVAL_MS = 5000;
const MAX_ACQUIRER_LATENCY_MS = 2000;
/** An edge waits 50 s for a decision; the rest allows for timer error. */
const MIN_DECISION_WAIT_MS = 49_000;
const MAX_PAYMENT_DURATION_MS = MAX_ACQUIRER_LATENCY_MS + MAX_ADDED_LATENCY_MS;
/** A request that waits longer for anything but its acquirer was held in place of a refusal. */
const MAX_HOLD_MS = 3000;
/** The steps that neither stop nor restore service, and so do not restart MAX_REFUSAL_MS. */
const NEUTRAL_STEPS =
  /^(sleep|wait-for-|pass-cutoff|close|backup|\w+-archiver|acquirer |\w+-payout|search-|check-)/;

/** @param {Exchange} exchange */
const isAnswer = (exchange) => exchange.id !== undefined;

/**
 * Only a response with the acquirer's time is known not to have waited for a resolution.
 * @param {Exchange} e
 */
const wasHeld = (e) =>
  e.acquirerMs > 0 && e.receivedAt - e.sentAt - (e.queuedMs ?? 0) - e.acquirerMs > MAX_HOLD_MS;

/**
 * Returns whether an edge must answer `exchange` despite `episode`.
 * @param {Exchange} exchange
 * @param {TimelineEntry} episode
 */
const isProtectedByEdge = ({ edge }, { type, failedEdges }) =>
  edge !== undefined && type !== "outage" && !failedEdges?.includes(edge);

/**
 * Returns the last time at which a call to an edge may fail because of `episode`.
 * @param {TimelineEntry} episode an outage, or the loss of an edge
 * @param {TimelineEntry[]} timeline
 */
function findLastFailureTime(episode, timeline) {
  if (episode.type === "outage") return episode.endedAt + MAX_REFUSAL_MS;
  const repair = timeline.find((e) => e.type === "step" && e.startedAt >= episode.endedAt);
  return repair?.name.startsWith("restart edge") ? repair.endedAt : episode.endedAt;
}

/**
 * Returns the seconds from the episode's start to the end of the last second in which over 1% of
 * the new payments were not served.
 * @param {Exchange[]} firstRequests
 * @param {TimelineEntry} episode
 * @param {(exchange: Exchange) => boolean} isServed
 */
function measureGapSeconds(firstRequests, episode, isServed) {
  const length = Math.floor((episode.endedAt - episode.startedAt) / 1000);
  const seconds = Array.from({ length }, () => ({ total: 0, served: 0 }));
  for (const request of firstRequests) {
    const second = seconds[Math.floor((request.sentAt - episode.startedAt) / 1000)];
    if (!second) continue;
    second.total++;
    if (isServed(request)) second.served++;
  }
  return seconds.map(({ total, served }) => served < 0.99 * total).lastIndexOf(true) + 1;
}

/** @param {Exchange[]} exchanges */
function summarizeEpochs(exchanges) {
  /** @type {Map<number, {sites: Set<string | undefined>, firstReceivedAt: number, lastSentAt: number}>} */
  const epochs = new Map();
  for (const e of exchanges.filter(isAnswer)) {
    const epoch = epochs.get(Number(e.epoch)) ?? {
      sites: new Set(),
      firstReceivedAt: Infinity,
      lastSentAt: 0,
    };
    epoch.sites.add(e.site);
    epoch.firstReceivedAt = Math.min(epoch.firstReceivedAt, e.receivedAt);
    epoch.lastSentAt = Math.max(epoch.lastSentAt, e.sentAt);
    epochs.set(Number(e.epoch), epoch);
  }
  return epochs;
}

/** @param {TimelineEntry[]} timeline */
const selectEpisodes = (timeline) => timeline.filter((e) => ["episode", "outage"].includes(e.type));

/**
 * Returns the intervals in which service is promised: each episode, and the time from the end of an
 * episode or outage to the next one.
 * @param {TimelineEntry[]} timeline
 * @returns {TimelineEntry[]}
 */
export function getServiceIntervals(timeline) {
  const trafficEnd = timeline.find((entry) => entry.type === "drain");
  return selectEpisodes(timeline).flatMap((episode, index, episodes) => {
    const endedAt = (episodes[index + 1] ?? trafficEnd)?.startedAt ?? episode.endedAt;
    const name = `after ${episode.name}`;
    /** @type {TimelineEntry} */
    const repair = { type: "recovery", name, startedAt: episode.endedAt, endedAt };
    return [episode, repair].filter((e) => e.type !== "outage" && e.endedAt - e.startedAt >= 1000);
  });
}

/**
 * Returns the requests for which no other one was open between MERCHANT_RATE_INTERVAL_MS before the
 * request and its response.
 * @param {Exchange[]} exchanges of one merchant
 */
function selectIsolatedRequests(exchanges) {
  let lastReceivedAt = -Infinity;
  return exchanges
    .sort((a, b) => a.sentAt - b.sentAt)
    .filter((e, index, sorted) => {
      const isIsolated =
        lastReceivedAt < e.sentAt - MERCHANT_RATE_INTERVAL_MS &&
        (sorted[index + 1]?.sentAt ?? Infinity) > e.receivedAt;
      lastReceivedAt = Math.max(lastReceivedAt, e.receivedAt);
      return isIsolated;
    });
}

/** @type {Record<string, (observations: Observations) => Result>} */
export const TIMELINE_CHECKS = {
  "fenced-within-3-seconds"({ exchanges, timeline }) {
    /** @type {Result} */
    const result = { violations: [], measurements: [] };
    for (const cut of timeline.filter(
      (e) => e.type === "step" && e.name.startsWith("cut-witness"),
    )) {
      const site = cut.name.split(" ")[1];
      const heal = timeline.find((e) => e.name.startsWith("heal") && e.startedAt >= cut.endedAt);
      const lastAnswerMs = exchanges
        .filter(
          (e) => e.site === site && isAnswer(e) && e.receivedAt < (heal?.startedAt ?? Infinity),
        )
        .reduce((latest, e) => Math.max(latest, e.receivedAt - cut.endedAt), -Infinity);
      const text = `${cut.name}: last answer ${lastAnswerMs} ms after a cut that took ${cut.endedAt - cut.startedAt} ms`;
      (lastAnswerMs > MAX_FENCING_MS ? result.violations : result.measurements).push(text);
    }
    return result;
  },

  "only-current-epoch-answers"({ exchanges }) {
    const epochs = summarizeEpochs(exchanges);
    const violations = [];
    for (const [number, epoch] of epochs) {
      if (epoch.sites.size > 1) violations.push(`both sites answered in epoch ${number}`);
      for (const [laterNumber, later] of epochs) {
        if (laterNumber > number && epoch.lastSentAt > later.firstReceivedAt) {
          violations.push(`epoch ${number} answered a request sent during epoch ${laterNumber}`);
        }
      }
    }
    return { violations, measurements: [`${epochs.size} epochs`] };
  },

  "epoch-moves-as-documented"({ exchanges, timeline }) {
    /** @type {Result} */
    const result = { violations: [], measurements: [] };
    const epochs = [...summarizeEpochs(exchanges)].sort(([a], [b]) => a - b);
    for (const [number, { sites, firstReceivedAt }] of epochs.slice(1)) {
      const cause = selectEpisodes(timeline)
        .filter((e) => e.startedAt <= firstReceivedAt)
        .at(-1);
      const isExpected =
        cause && !cause.keepsEpoch && (cause.type === "outage" || firstReceivedAt <= cause.endedAt);
      const delay = cause
        ? `${firstReceivedAt - cause.startedAt} ms after ${cause.name}`
        : "without a fault";
      result[isExpected ? "measurements" : "violations"].push(
        `site ${[...sites]} first answered in epoch ${number} ${delay}`,
      );
    }
    return result;
  },

  "service-within-30-seconds"({ exchanges, timeline }) {
    const episodes = selectEpisodes(timeline);
    // A fault may delay a payment in flight. It may fail the call only if no edge protects it.
    /** @param {Exchange} e */
    const findInterruption = (e) =>
      episodes.find(
        ({ startedAt }) =>
          e.sentAt < startedAt &&
          startedAt <= Math.min(e.receivedAt, e.sentAt + MAX_PAYMENT_DURATION_MS),
      );
    const firstRequests = exchanges.filter((e) => {
      const interruption = findInterruption(e);
      return e.first && (!interruption || (!isAnswer(e) && isProtectedByEdge(e, interruption)));
    });
    /** @type {Result} */
    const result = { violations: [], measurements: [] };
    for (const episode of getServiceIntervals(timeline)) {
      const refusalSeconds = measureGapSeconds(firstRequests, episode, isAnswer);
      const holdSeconds = measureGapSeconds(
        firstRequests,
        episode,
        (e) => isAnswer(e) && !wasHeld(e),
      );
      const slowSeconds = measureGapSeconds(
        firstRequests,
        episode,
        (e) =>
          (e.acquirerMs >= 0 && e.receivedAt - e.sentAt - e.acquirerMs <= MAX_ADDED_LATENCY_MS) ||
          Boolean(e.replayed) ||
          (e.status === 202 && e.receivedAt - e.sentAt <= MAX_ADDED_LATENCY_MS),
      );
      const durationSeconds = Math.floor((episode.endedAt - episode.startedAt) / 1000);
      const text = `${episode.name}: refused until ${refusalSeconds} s, held until ${holdSeconds} s, slow until ${slowSeconds} s, of ${durationSeconds} s`;
      // An episode of several faults has the limit from its last one.
      const steps = timeline.filter(
        (e) => e.type === "step" && e.startedAt < episode.endedAt && !NEUTRAL_STEPS.test(e.name),
      );
      const lastFaultMs = (steps.at(-1)?.startedAt ?? 0) - episode.startedAt;
      const isLate = holdSeconds * 1000 > Math.max(lastFaultMs, 0) + MAX_REFUSAL_MS;
      const hasNotResumed = episode.type === "episode" && refusalSeconds === durationSeconds;
      (isLate || hasNotResumed ? result.violations : result.measurements).push(text);
    }
    return result;
  },

  "edges-hide-faults"({ exchanges, timeline }) {
    const episodes = selectEpisodes(timeline);
    const calls = exchanges.filter((e) => e.first && e.edge);
    /** @type {Map<string, number>[]} */
    const [excusedCounts, violationCounts] = [new Map(), new Map()];
    // A concurrent copy of a call may submit the payment first. The call is then a retry.
    const pendingCalls = new Map(calls.flatMap((e) => (e.status === 202 ? [[e.amount, e]] : [])));
    const racedCalls = new Set(
      exchanges.flatMap((copy) => {
        const call = pendingCalls.get(copy.amount);
        return call && copy !== call && copy.sentAt < call.receivedAt ? [call] : [];
      }),
    );
    for (const e of calls) {
      const hasWaited = e.receivedAt - e.sentAt >= MIN_DECISION_WAIT_MS;
      if (isAnswer(e) && (e.status !== 202 || hasWaited || racedCalls.has(e))) continue;
      const isExcused = episodes.some(
        (episode) =>
          !isProtectedByEdge(e, episode) &&
          e.receivedAt >= episode.startedAt &&
          e.sentAt <= findLastFailureTime(episode, timeline),
      );
      const cause = episodes.filter(({ startedAt }) => startedAt <= e.receivedAt).at(-1);
      const text = `status ${e.status} ${e.error ?? ""} after ${cause?.name ?? "no fault"}`;
      const counts = isExcused ? excusedCounts : violationCounts;
      counts.set(text, (counts.get(text) ?? 0) + 1);
    }
    /** @param {Map<string, number>} counts */
    const describeCounts = (counts) => [...counts].map(([text, n]) => `${n} calls got ${text}`);
    return {
      violations: describeCounts(violationCounts),
      measurements: [`${calls.length} first calls`, ...describeCounts(excusedCounts)],
    };
  },

  "light-merchants-not-rate-limited"({ exchanges }) {
    const refusals = exchanges.filter((e) => e.status === 429);
    /** @type {Map<string, Exchange[]>} */
    const exchangesByMerchant = new Map(refusals.map((e) => [e.merchant, []]));
    exchanges.forEach((e) => exchangesByMerchant.get(e.merchant)?.push(e));
    const lightCount = [...exchangesByMerchant.values()]
      .flatMap(selectIsolatedRequests)
      .filter((e) => e.status === 429).length;
    const text = `${refusals.length} responses with status 429 to ${exchangesByMerchant.size} merchants, ${lightCount} without another recent request`;
    return lightCount > 0
      ? { violations: [text], measurements: [] }
      : { violations: [], measurements: [text] };
  },

  "inquiries-within-limit"({ inquiryTimes }) {
    const times = Float64Array.from(inquiryTimes).sort();
    let peak = 0;
    for (let first = 0, last = 0; last < times.length; last++) {
      while (times[last] - times[first] >= 1000) first++;
      peak = Math.max(peak, last - first + 1);
    }
    const text = `${times.length} inquiries, at most ${peak} in one second`;
    return peak > MAX_INQUIRIES_PER_SECOND
      ? { violations: [text], measurements: [] }
      : { violations: [], measurements: [text] };
  },
};
