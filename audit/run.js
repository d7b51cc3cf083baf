// Starts a cluster, records merchant traffic during the fault episodes, settles and checks the record.
import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Cluster, logProgress } from "./cluster.js";
import { EPISODES, FINAL_EPISODE } from "./episodes.js";
import { Recorder, TRAFFIC_OPTIONS } from "./recorder.js";
import { installOldRelease, upgradeNode } from "./upgrade.js";
import { startWebhookReceiver } from "./webhook-receiver.js";

const MIN_FAULT_DURATION_MS = 7000;
const MAX_FAULT_DURATION_MS = 36_000;
const WARM_UP_MS = 30_000;

const { values: options, positionals: upArguments } = parseArgs({
  allowPositionals: true,
  options: {
    ...TRAFFIC_OPTIONS,
    dir: { type: "string" },
    duration: { type: "string", default: "Infinity" },
    episodes: { type: "string", default: "single,combined" },
    "old-launcher": { type: "string" },
  },
});
if (!options.dir) {
  throw new Error(
    "Usage: run.js --dir NEW_DIRECTORY [--rate N] [--episodes A,B] [--duration SECONDS] " +
      "[--storm-epochs A,B] [--old-launcher FILE] [-- DEV_UP_OPTIONS]",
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
/** @type {Promise<unknown>[]} */
const backgroundCommands = [];

/**
 * @param {Recorder} recorder
 * @param {string} step
 */
async function runStep(recorder, step) {
  const [verb, argument] = step.split(" ");
  if (verb === "sleep") {
    await sleep(Number(argument));
  } else if (verb === "close") {
    backgroundCommands.push(recorder.closeBatches().catch((error) => logProgress(error.message)));
  } else if (verb === "switchover") {
    await cluster.runCommand("switchover", `--to ${argument}`);
  } else if (verb === "upgrade") {
    await upgradeNode(cluster, directory, argument);
  } else if (verb === "backup") {
    await cluster.runCommand("backup run", `${join(directory, "archive")} --once`);
    await cluster.runCommand("backup verify", join(directory, "archive"));
  } else if (verb === "sigkill") {
    const nodes = cluster.readManifest().nodes.filter((node) => node.site === argument);
    nodes.forEach((node) => process.kill(node.pid, "SIGKILL"));
  } else {
    await cluster.runCommand("dev fault", step);
  }
}

/**
 * @param {Recorder} recorder
 * @param {import("./episodes.js").Episode} episode
 */
async function runEpisode(recorder, episode) {
  await recorder.recordInterval({ type: "recovery", name: "" }, () =>
    cluster.waitUntilReplicated(),
  );
  await sleep(3000);
  const active = (await cluster.getStatus()).active_site ?? "a";
  /** @param {string[]} steps */
  const runSteps = async (steps) => {
    for (const template of steps) {
      const step = template
        .replace("ACTIVE", active)
        .replace("STANDBY", active === "a" ? "b" : "a");
      await recorder.recordInterval({ type: "step", name: step }, () => runStep(recorder, step));
    }
  };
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
  const recorder = new Recorder(directory, cluster, cluster.readTarget());
  await startWebhookReceiver(recorder.client, join(directory, "webhooks.jsonl"));
  recorder.startTraffic(options);
  const deadline = Date.now() + 1000 * Number(options.duration);
  try {
    await sleep(WARM_UP_MS);
    for (const episode of episodes) if (Date.now() < deadline) await runEpisode(recorder, episode);
    await runEpisode(recorder, FINAL_EPISODE);
  } catch (error) {
    // The traffic so far is still settled and checked.
    logProgress(`The episodes failed: ${error}`);
    process.exitCode = 1;
  }
  await recorder.stopTraffic();
  await Promise.all(backgroundCommands);
  await recorder.closeBatches();
  await Promise.all([
    cluster.runCommand("dev acquirer-log", "", join(directory, "acquirers.jsonl")),
    recorder.recordFinalState(),
  ]);
} finally {
  await cluster.runCommand("dev down");
}
logProgress("The cluster has stopped; checking the record");
const checker = fork(new URL("check.js", import.meta.url), [directory], {
  execArgv: ["--max-old-space-size=24000", "--max-semi-space-size=256"],
});
process.exitCode ||= (await once(checker, "exit"))[0] ?? 1;
process.exit();
