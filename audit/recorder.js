// Writes a run's record: the merchants' traffic, the timeline, the accounts and the ledger.
import { fork } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { readAccounts } from "./accounts.js";
import { CheckoutTraffic } from "./checkouts.js";
import { logProgress } from "./cluster.js";
import { followLists } from "./lists.js";
import { startLoadSampling } from "./machine-load.js";
import { MerchantClient } from "./merchant-client.js";

/** Leaves a process time for a storm, and for the TLS handshakes of a takeover. */
const PAYMENTS_PER_PROCESS = 250;

/** The command-line options of the traffic, for util.parseArgs. */
export const TRAFFIC_OPTIONS = /** @type {const} */ ({
  rate: { type: "string", default: "1000" },
  "storm-epochs": { type: "string", default: "" },
});

export class Recorder {
  /** The last time at which a merchant process had over 1% of a second's new payments refused. */
  lastUnservedAt = 0;
  /** @type {{child: import("node:child_process").ChildProcess, exit: Promise<any[]>}[]} */
  #merchantProcesses = [];
  #listPolling = { isStopped: false, gapStartedAt: 0 };
  #clientLagMs = 0;
  /** @type {Promise<import("./lists.js").List[]> | undefined} */
  #lists;
  /** @type {CheckoutTraffic | undefined} */
  #checkouts;

  /**
   * @param {string} directory
   * @param {import("./cluster.js").Cluster} cluster
   * @param {import("./merchant-client.js").Target} target
   */
  constructor(directory, cluster, target) {
    this.directory = directory;
    this.cluster = cluster;
    this.target = target;
    this.client = new MerchantClient(target);
  }

  /**
   * Runs the action, and appends its interval to the timeline.
   * @param {Omit<import("./record.js").TimelineEntry, "startedAt" | "endedAt">} fields
   * @param {() => Promise<unknown>} action
   */
  async recordInterval(fields, action) {
    const startedAt = Date.now();
    await action();
    this.appendToTimeline({ ...fields, startedAt, endedAt: Date.now() });
  }

  /** @param {import("./record.js").TimelineEntry} entry */
  appendToTimeline(entry) {
    if (entry.type === "gap") this.#listPolling.gapStartedAt = entry.startedAt;
    appendFileSync(join(this.directory, "timeline.jsonl"), `${JSON.stringify(entry)}\n`);
    logProgress(`${entry.type} ${entry.name}: ${entry.endedAt - entry.startedAt} ms`);
  }

  /** @param {Record<keyof TRAFFIC_OPTIONS, string>} options */
  startTraffic(options) {
    this.#lists = followLists(this.client, this.#listPolling);
    startLoadSampling(join(this.directory, "load.jsonl"), () => {
      const lagMs = this.#clientLagMs;
      this.#clientLagMs = 0;
      return lagMs;
    });
    const count = Math.ceil(Number(options.rate) / PAYMENTS_PER_PROCESS);
    this.#merchantProcesses = Array.from({ length: count }, (_, index) => {
      /** @type {import("./merchants.js").Options} */
      const childOptions = {
        target: this.target,
        historyFile: join(this.directory, `history-${index}.jsonl`),
        rate: Number(options.rate) / count,
        stormFile: join(this.directory, "storms.jsonl"),
        stormEpochs: options["storm-epochs"].split(",").filter(Boolean).map(Number),
        index,
        count,
      };
      const child = fork(new URL("merchants.js", import.meta.url), [JSON.stringify(childOptions)], {
        execArgv: ["--max-semi-space-size=64"],
      });
      child.on(
        "message",
        (/** @type {{served: number, unserved: number, lagMs: number}} */ report) => {
          this.#clientLagMs = Math.max(this.#clientLagMs, report.lagMs);
          if (report.served <= 99 * report.unserved) this.lastUnservedAt = Date.now();
        },
      );
      return { child, exit: once(child, "exit") };
    });
  }

  /** @param {number} rate new checkouts a second */
  startCheckouts(rate) {
    const outputFile = join(this.directory, "checkouts.jsonl");
    this.#checkouts = new CheckoutTraffic(this.client, outputFile, rate);
    this.#checkouts.startArrivals();
  }

  listCheckouts() {
    return this.#checkouts?.checkouts ?? [];
  }

  pauseArrivals() {
    this.sendCommand("pause-arrivals");
    this.#checkouts?.stopArrivals();
  }

  resumeArrivals() {
    this.sendCommand("resume-arrivals");
    this.#checkouts?.startArrivals();
  }

  /** @param {import("./merchants.js").Command} command */
  sendCommand(command) {
    if (typeof command === "object") this.client.setPublicUrls(command);
    this.#merchantProcesses.forEach(({ child }) => child.send(command));
  }

  /** Returns when every operation is final and a sample of the payments has been replayed. */
  stopTraffic() {
    return this.recordInterval({ type: "drain", name: "" }, async () => {
      this.sendCommand("stop");
      this.#checkouts?.stopArrivals();
      await this.#checkouts?.waitForCheckouts();
      for (const { exit } of this.#merchantProcesses) {
        const [exitCode] = await exit;
        if (exitCode !== 0) throw new Error(`A merchant process exited with ${exitCode}`);
      }
    });
  }

  closeBatches() {
    return this.recordInterval({ type: "close", name: "" }, () =>
      this.cluster.runCommand("settlement close"),
    );
  }

  async recordFinalState() {
    this.#listPolling.isStopped = true;
    const [accounts, lists = []] = await Promise.all([
      readAccounts(this.client),
      this.#lists,
      this.cluster.runCommand("ledger export", "", join(this.directory, "ledger.jsonl")),
    ]);
    for (const [name, values] of Object.entries({ accounts, lists })) {
      const lines = values.map((value) => `${JSON.stringify(value)}\n`);
      writeFileSync(join(this.directory, `${name}.jsonl`), lines.join(""));
    }
  }
}
