// Samples the machine during a run, so that a slow second can be attributed to the machine or to
// Lantern. No check uses the samples.
import { appendFileSync, readFileSync } from "node:fs";

/**
 * One second. `busyShare` and `stolenShare` are of the cores that the run may use, `diskStallMs` is
 * the time in which some task of the machine waited for a disk, and `clientLagMs` is the longest
 * event loop delay of a merchant process.
 * @typedef {{time: number, busyShare: number, stolenShare: number, diskStallMs: number,
 *   clientLagMs: number}} LoadSample
 */

const SATURATED_SHARE = 0.95;

/** Returns the numbers of the cores that this process may use. */
export function readAllowedCores() {
  const list = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8"));
  return String(list?.[1])
    .split(",")
    .flatMap((range) => {
      const [first, last = first] = range.split("-").map(Number);
      return Array.from({ length: last - first + 1 }, (_, index) => first + index);
    });
}

/** @param {number[]} cores */
function readCounters(cores) {
  const counters = { totalTicks: 0, idleTicks: 0, stolenTicks: 0 };
  for (const [, core, text] of readFileSync("/proc/stat", "utf8").matchAll(/^cpu(\d+) (.*)/gm)) {
    if (!cores.includes(Number(core))) continue;
    const [user, nice, system, idle, iowait, irq, softirq, steal] = text.split(" ").map(Number);
    counters.totalTicks += user + nice + system + idle + iowait + irq + softirq + steal;
    counters.idleTicks += idle + iowait;
    counters.stolenTicks += steal;
  }
  const diskStallUs = Number(/total=(\d+)/.exec(readFileSync("/proc/pressure/io", "utf8"))?.[1]);
  return { ...counters, diskStallUs };
}

/**
 * @param {string} outputFile
 * @param {() => number} takeClientLagMs returns the longest lag since its last call
 */
export function startLoadSampling(outputFile, takeClientLagMs) {
  const cores = readAllowedCores();
  let previous = readCounters(cores);
  return setInterval(() => {
    const current = readCounters(cores);
    const ticks = current.totalTicks - previous.totalTicks;
    /** @type {LoadSample} */
    const sample = {
      time: Date.now(),
      busyShare: 1 - (current.idleTicks - previous.idleTicks) / ticks,
      stolenShare: (current.stolenTicks - previous.stolenTicks) / ticks,
      diskStallMs: (current.diskStallUs - previous.diskStallUs) / 1000,
      clientLagMs: takeClientLagMs(),
    };
    appendFileSync(outputFile, `${JSON.stringify(sample)}\n`);
    previous = current;
  }, 1000);
}

/** @param {LoadSample[]} samples */
export function describeLoad(samples) {
  /** @param {keyof LoadSample} name */
  const getPeak = (name) => Math.max(...samples.map((sample) => sample[name]));
  const meanShare = samples.reduce((sum, { busyShare }) => sum + busyShare, 0) / samples.length;
  const saturatedCount = samples.filter(({ busyShare }) => busyShare > SATURATED_SHARE).length;
  return (
    `cores ${Math.round(100 * meanShare)}% busy, saturated for ${saturatedCount} of ${samples.length} s; ` +
    `peaks: steal ${Math.round(100 * getPeak("stolenShare"))}%, ` +
    `disk stall ${Math.round(getPeak("diskStallMs"))} ms/s, client lag ${Math.round(getPeak("clientLagMs"))} ms`
  );
}
