// Starts a cluster, records merchant traffic during the fault episodes, settles and checks the record.
import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Cluster, logProgress, reportFailure } from "./cluster.js";
import { Disks } from "./disks.js";
import { EPISODES, FINAL_EPISODE } from "./episodes.js";
import { Finance } from "./finance.js";
import { Recorder, TRAFFIC_OPTIONS } from "./recorder.js";
import { Backup } from "./restore.js";
import { StepRunner } from "./steps.js";
import { installOldRelease } from "./upgrade.js";
import { startWebhookReceiver } from "./webhook-receiver.js";

const MIN_FAULT_DURATION_MS = 7000;
const MAX_FAULT_DURATION_MS = 36_000;
const WARM_UP_MS = 30_000;

const { values: options, positionals: upArguments } = parseArgs({
  allowPositionals: true,
  options: {
    ...TRAFFIC_OPTIONS,
    "checkout-rate": { type: "string", default: "0" },
    dir: { type: "string" },
    duration: { type: "string", default: "Infinity" },
    episodes: { type: "string", default: "single,combined" },
    "old-launcher": { type: "string" },
  },
});
if (!options.dir) {
  throw new Error(
    "Usage: run.js --dir NEW_DIRECTORY [--rate N] [--episodes A,B] [--duration SECONDS] " +
      "[--checkout-rate N] [--storm-epochs A,B] [--old-launcher FILE] [-- DEV_UP_OPTIONS]",
  );
}
const directory = options.dir;
const episodes = options.episodes.split(",").flatMap((name) => {
  const selected =
    EPISODES[name] ??
    Object.values(EPISODES)
      .flat()
      .find((e) => e.name === name);
  if (!selected) throw new Error(`--episodes names no group or episode of episodes.js: ${name}`);
  return selected;
});
const cluster = new Cluster(join(directory, "cluster"));
const backup = new Backup(cluster, directory);
const disks = new Disks(cluster);
const checkoutRate = Number(options["checkout-rate"]);

/**
 * @param {Recorder} recorder
 * @param {StepRunner} stepRunner
 * @param {import("./episodes.js").Episode} episode
 */
async function runEpisode(recorder, stepRunner, episode) {
  await recorder.recordInterval({ type: "recovery", name: "" }, () =>
    cluster.waitUntilReplicated(),
  );
  await sleep(3000);
  const active = (await cluster.getStatus()).active_site ?? "a";
  /** @param {string[]} steps */
  const runSteps = async (steps) => {
    for (const template of steps) {
      const step = template
        .replaceAll("ACTIVE", active)
        .replaceAll("STANDBY", active === "a" ? "b" : "a");
      await recorder.recordInterval({ type: "step", name: step }, () => stepRunner.runStep(step));
    }
  };
  await runSteps(episode.preparations ?? []);
  const { name, keepsEpoch } = episode;
  const type = episode.stopsPayments ? "outage" : "episode";
  const edgeUrl = episode.failsFirstEdge && cluster.readManifest().edge_urls[0];
  const failedEdges = edgeUrl ? [new URL(edgeUrl).host] : undefined;
  await recorder.recordInterval({ type, name, keepsEpoch, failedEdges }, async () => {
    await runSteps(episode.faults);
    const deadline = Date.now() + (episode.stopsPayments ? 0 : MAX_FAULT_DURATION_MS);
    await sleep(MIN_FAULT_DURATION_MS);
    // The fault stays in force until service has resumed, so that a repair cannot hide an outage.
    while (Date.now() - recorder.lastUnservedAt < 4000 && Date.now() < deadline) await sleep(200);
  });
  await runSteps(episode.repairs);
}

mkdirSync(directory);
if (options["old-launcher"]) installOldRelease(directory, options["old-launcher"]);
try {
  await cluster.runCommand("dev up", upArguments.join(" "));
  if (episodes.some(({ faults }) => faults.some((step) => /^(cut-power|fail-disks)/.test(step)))) {
    await cluster.runCommand("dev down");
    await disks.moveData(join(directory, "disks"));
    await cluster.runCommand("dev up");
  }
  const recorder = new Recorder(directory, cluster, cluster.readTarget());
  const finance = new Finance(recorder);
  const stepRunner = new StepRunner(recorder, backup, disks, finance);
  await startWebhookReceiver(recorder.client, join(directory, "webhooks.jsonl"));
  if (checkoutRate > 0) {
    await finance.setFeePlan();
    recorder.startCheckouts(checkoutRate);
  }
  recorder.startTraffic(options);
  const deadline = Date.now() + 1000 * Number(options.duration);
  try {
    await sleep(WARM_UP_MS);
    for (const episode of episodes)
      if (Date.now() < deadline) await runEpisode(recorder, stepRunner, episode);
    await runEpisode(recorder, stepRunner, FINAL_EPISODE);
  } catch (error) {
    // The traffic so far is still settled and checked.
    reportFailure(error);
  }
  await recorder.stopTraffic();
  await Promise.all(stepRunner.backgroundCommands);
  await recorder.closeBatches();
  if (checkoutRate > 0) await finance.recordFinalState();
  await Promise.all([
    cluster.runCommand("dev acquirer-log", "", join(directory, "acquirers.jsonl")),
    cluster.runCommand("settlement exceptions", "", join(directory, "exceptions.jsonl")),
    recorder.recordFinalState(),
  ]);
  await cluster.runCommand("ledger check").catch(reportFailure);
} finally {
  await backup.killArchiver();
  await cluster.runCommand("dev down").catch(reportFailure);
  await disks.unmountAll();
}
logProgress("The cluster has stopped; checking the record");
const checker = fork(new URL("check.js", import.meta.url), [directory], {
  execArgv: ["--max-old-space-size=24000", "--max-semi-space-size=256"],
});
const [checkerExitCode] = await once(checker, "exit");
process.exitCode ||= checkerExitCode ?? 1;
process.exit();
