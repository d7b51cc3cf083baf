// Runs the chosen scenarios at the same time, each on its own cores and ports.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, openSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { logProgress } from "./cluster.js";
import { readAllowedCores } from "./machine-load.js";

const PORTS_PER_SCENARIO = 500;
const SANDBOX_OPTIONS =
  "--merchants 2000 --acquirer-lag-scale 0.1 --shards 6 --gateway-workers 2 --store-workers 1";

const { values: options } = parseArgs({
  options: {
    dir: { type: "string" },
    "old-launcher": { type: "string" },
    "base-port": { type: "string", default: "9000" },
    scenarios: { type: "string", default: "faults,cutoffs,restore,contract" },
  },
});
const { dir: directory, "old-launcher": oldLauncher } = options;
if (!directory || (options.scenarios.includes("upgrade") && !oldLauncher)) {
  throw new Error(
    "Usage: all.js --dir NEW_DIRECTORY [--base-port N] [--scenarios A,B], and for upgrade --old-launcher FILE",
  );
}

/** @type {Record<string, {coreCount: number, runOptions?: string, upOptions?: string}>} */
const SCENARIOS = {
  faults: {
    coreCount: 12,
    runOptions:
      "--rate 1000 --storm-epochs 2,4 --episodes cut-database,partial,cut-witness,kill-active," +
      "pause-gateway,cut-ingress,pause-active,switchover,loss-after-cut-sites",
  },
  cutoffs: {
    coreCount: 6,
    runOptions: "--rate 250 --episodes cutoffs",
    upOptions: "--acquirer-cutoff-seconds 130",
  },
  upgrade: { coreCount: 6, runOptions: "--rate 250 --episodes upgrade", upOptions: "--edges 0" },
  restore: {
    coreCount: 5,
    runOptions: "--rate 250 --episodes held-requests-of-dead-site,restore,wipe-nodes",
  },
  "power-third": {
    coreCount: 8,
    runOptions: "--rate 250 --checkout-rate 25 --episodes power,third,cut-witness,payouts,erasure",
    upOptions: "--erasure-seconds 120",
  },
  "power-spread": {
    coreCount: 8,
    runOptions:
      "--rate 250 --checkout-rate 25 --episodes spread,power,disk-errors,cut-witness,cut-sites,erasure",
    upOptions: "--erasure-seconds 120 --witness-layout spread",
  },
  "lost-payout": {
    coreCount: 5,
    runOptions: "--rate 100 --checkout-rate 10 --episodes lost-payout",
  },
  contract: { coreCount: 3 },
};

/**
 * @param {string} name
 * @param {number} basePort
 */
function createScriptArguments(name, basePort) {
  const { runOptions, upOptions = "" } = SCENARIOS[name];
  const script = fileURLToPath(new URL(runOptions ? "run.js" : "contract.js", import.meta.url));
  if (!runOptions) return [script];
  const words = `${runOptions} -- --base-port ${basePort} ${SANDBOX_OPTIONS} ${upOptions}`;
  return [
    script,
    `--dir=${join(String(directory), name)}`,
    ...(name === "upgrade" ? [`--old-launcher=${oldLauncher}`] : []),
    ...words.trim().split(" "),
  ];
}

const freeCores = readAllowedCores();
const assignments = options.scenarios.split(",").map((name, index) => {
  if (!SCENARIOS[name]) throw new Error(`--scenarios names no scenario: ${name}`);
  const { coreCount } = SCENARIOS[name];
  if (freeCores.length < coreCount) {
    throw new Error(
      `${name} needs ${coreCount} cores, and ${freeCores.length} remain; use --scenarios`,
    );
  }
  const basePort = Number(options["base-port"]) + PORTS_PER_SCENARIO * index;
  return { name, basePort, cores: freeCores.splice(0, coreCount) };
});
mkdirSync(directory);
await Promise.all(
  assignments.map(async ({ name, basePort, cores }) => {
    const logFile = join(directory, `${name}.log`);
    const log = openSync(logFile, "a");
    const words = ["-c", cores.join(), process.execPath, ...createScriptArguments(name, basePort)];
    const env = { ...process.env, BASE_PORT: `${basePort}` };
    const [exitCode] = await once(
      spawn("taskset", words, { stdio: ["ignore", log, log], env }),
      "exit",
    );
    logProgress(`${name} ${exitCode === 0 ? "passed" : "FAILED"}: ${logFile}`);
    readFileSync(logFile, "utf8")
      .match(/^(FAIL|Storm in|Handshake limit:|\s*not ok) .*/gm)
      ?.forEach((line) => console.log(line));
    if (exitCode !== 0) process.exitCode = 1;
  }),
);
