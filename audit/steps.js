// The steps of an episode. One that is not listed here is an argument list of `lantern dev fault`.
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { reportFailure, waitUntil } from "./cluster.js";
import { recordStoredMarkers } from "./stored-data.js";
import { upgradeNode } from "./upgrade.js";

export class StepRunner {
  /** @type {Promise<unknown>[]} */
  backgroundCommands = [];
  /** @type {Record<string, (argument: string) => unknown>} */
  #actions;
  #cluster;

  /**
   * @param {import("./recorder.js").Recorder} recorder
   * @param {import("./restore.js").Backup} backup
   * @param {import("./disks.js").Disks} disks
   * @param {import("./finance.js").Finance} finance
   */
  constructor(recorder, backup, disks, finance) {
    const { cluster, directory } = recorder;
    this.#cluster = cluster;
    this.#actions = {
      sleep: (durationMs) => sleep(Number(durationMs)),
      sigkill: (targets) => cluster.signalNodes(targets, "SIGKILL"),
      sigstop: (targets) => cluster.signalNodes(targets, "SIGSTOP"),
      "cut-power": (targets) => disks.cutPower(targets),
      "fail-disks": (targets) => disks.failDisks(targets),
      "restore-power": (targets) => disks.restorePower(targets),
      wipe: (target) => disks.wipe(target),
      "wait-for-close": () => recorder.closeBatches(),
      "start-payout": () => finance.startPayoutRun(),
      "wait-for-payout": () => finance.payBalances(),
      "kill-payout": () => finance.killPayoutCommand(),
      "return-payout": () => finance.returnPayout(),
      "check-erasure": () => cluster.runCommand("erasure check").catch(reportFailure),
      "search-files": (deadlineMs) =>
        recordStoredMarkers(cluster, Number(deadlineMs), join(directory, "markers.jsonl")),
      switchover: (site) => cluster.runCommand("switchover", `--to ${site}`),
      close: () => this.backgroundCommands.push(recorder.closeBatches().catch(reportFailure)),
      // Open operations are still retried. New ones would use up the clients' file descriptors.
      "pause-arrivals": () => recorder.pauseArrivals(),
      "resume-arrivals": () => recorder.resumeArrivals(),
      async "restart-sandbox"(upArguments) {
        await cluster.runCommand("dev down");
        await cluster.runCommand("dev up", upArguments);
        recorder.sendCommand(cluster.readTarget());
      },
      upgrade: (node) => upgradeNode(cluster, directory, node),
      "wait-for-format": (version) =>
        waitUntil(`format_version is ${version}`, 30_000, async () => {
          return (await cluster.getStatus()).format_version === Number(version);
        }),
      "wait-for-drain"(offsetMs) {
        const { startedAt } = cluster.readCutoff();
        if (Date.now() > startedAt) throw new Error("--acquirer-cutoff-seconds is too low");
        return sleep(startedAt + Number(offsetMs) - Date.now());
      },
      async "pass-cutoff"() {
        const cutoff = cluster.readCutoff();
        await sleep(cutoff.endedAt + 3000 - Date.now());
        recorder.appendToTimeline({ type: "cutoff", name: "", ...cutoff });
      },
      backup: () => backup.updateArchive(),
      "start-archiver": () => backup.startArchiver(),
      "kill-archiver": () => backup.killArchiver(),
      async "record-gap"() {
        const endedAt = Date.now();
        const startedAt = await backup.verifyArchive();
        recorder.appendToTimeline({ type: "gap", name: "", startedAt, endedAt });
      },
      restore: () => backup.restoreCluster(),
      "review-gap": () => backup.reviewGap(recorder.listCheckouts()),
    };
  }

  /** @param {string} step */
  async runStep(step) {
    const [verb, ...words] = step.split(" ");
    if (verb in this.#actions) await this.#actions[verb](words.join(" "));
    else await this.#cluster.runCommand("dev fault", step);
  }
}
