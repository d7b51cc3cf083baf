// A cluster as an outside test sees it: the lantern command and cluster.json.
import { spawn } from "node:child_process";
import { closeSync, openSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const LANTERN =
  process.env.LANTERN ?? fileURLToPath(new URL("../bin/lantern", import.meta.url));
const COMMAND_TIMEOUT_MS = 900_000;
const DAY_MS = 86_400_000;

/**
 * @typedef {{id: string, api_key: string}} Merchant
 * @typedef {{name: string, role: string, site: string, pid: number, data_directory: string}} Node
 * @typedef {{url: string, edge_urls: string[], ca_certificate: string, merchants_file: string,
 *   nodes: Node[], sites: Record<string, {url: string, gateway_urls: string[]}>}} Manifest
 * @typedef {{exitCode: number | null, stdout: string, stderr: string}} CommandResult
 * @typedef {{epoch: number, active_site: string | null, standby_in_sync: boolean,
 *   in_doubt_count: number, fully_replicated: boolean, serving: boolean, recovery_hold: boolean,
 *   format_version: number}} Status
 */

/** @param {string} text */
export function logProgress(text) {
  console.error(`${new Date().toISOString().slice(11, 23)} ${text}`);
}

/**
 * Fails the run without ending it.
 * @param {unknown} error
 */
export function reportFailure(error) {
  console.log(`FAIL ${error}`);
  process.exitCode = 1;
}

/**
 * @param {string} text
 * @returns {any[]}
 */
export function parseJsonLines(text) {
  return text.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
}

/**
 * @param {string} description
 * @param {number} timeoutMs
 * @param {() => Promise<boolean>} isSatisfied
 */
export async function waitUntil(description, timeoutMs, isSatisfied) {
  const deadline = Date.now() + timeoutMs;
  while (!(await isSatisfied())) {
    if (Date.now() > deadline) throw new Error(`Timed out after ${timeoutMs} ms: ${description}`);
    await sleep(500);
  }
}

/**
 * Returns an empty string if no process has `pid`.
 * @param {number} pid
 */
function readCommandLine(pid) {
  try {
    return readFileSync(`/proc/${pid}/cmdline`, "utf8");
  } catch {
    return "";
  }
}

export class Cluster {
  /**
   * @param {string} path a sandbox's directory, or a deployment's configuration file
   * @param {"--dir" | "--config"} pathOption
   */
  constructor(path, pathOption = "--dir") {
    this.path = path;
    this.pathOption = pathOption;
  }

  /**
   * Runs `lantern COMMAND PATH_OPTION PATH ARGUMENTS`.
   * @param {string} command
   * @param {string} [commandArguments]
   * @param {string} [outputFile] receives stdout in place of the result
   * @param {AbortSignal} [signal] ends the command with SIGKILL
   * @returns {Promise<CommandResult>}
   */
  tryCommand(command, commandArguments = "", outputFile = undefined, signal = undefined) {
    const words = [
      ...command.split(" "),
      this.pathOption,
      this.path,
      ...commandArguments.split(" "),
    ];
    const output = outputFile ? openSync(outputFile, "w") : "pipe";
    const child = spawn(LANTERN, words.filter(Boolean), {
      stdio: ["ignore", output, "pipe"],
      timeout: COMMAND_TIMEOUT_MS,
    });
    signal?.addEventListener("abort", () => child.kill("SIGKILL"));
    if (output !== "pipe") closeSync(output);
    let stdout = "";
    let stderr = "";
    child.stdout?.on("data", (chunk) => (stdout += chunk));
    child.stderr?.on("data", (chunk) => (stderr += chunk));
    return new Promise((onExit, reject) => {
      child.on("error", reject);
      child.on("close", (exitCode) => onExit({ exitCode, stdout, stderr }));
    });
  }

  /**
   * Like tryCommand, but requires exit status 0 and returns stdout.
   * @param {string} command
   * @param {string} [commandArguments]
   * @param {string} [outputFile]
   */
  async runCommand(command, commandArguments = "", outputFile = undefined) {
    const result = await this.tryCommand(command, commandArguments, outputFile);
    if (result.exitCode !== 0) {
      throw new Error(
        `lantern ${command} ${commandArguments} exited with ${result.exitCode}: ${result.stderr}`,
      );
    }
    return result.stdout;
  }

  /** @returns {Promise<Status>} */
  async getStatus() {
    return JSON.parse(await this.runCommand("status", "--json"));
  }

  waitUntilReplicated() {
    return waitUntil("every replica is in sync", 240_000, async () => {
      const result = await this.tryCommand("status", "--json");
      const status = result.exitCode === 0 ? JSON.parse(result.stdout) : {};
      return Boolean(status.active_site && status.standby_in_sync && status.fully_replicated);
    });
  }

  /** Returns the drain margin of the nearest cutoff, for a sandbox with --acquirer-cutoff-seconds. */
  readCutoff() {
    const text = readFileSync(join(this.path, "lantern.yaml"), "utf8");
    const match = /cutoff_time: "(.+)"\s+cutoff_zone: "UTC"\s+drain_margin_ms: (\d+)/.exec(text);
    if (!match) throw new Error("The sandbox was started without --acquirer-cutoff-seconds");
    const timeOfDayMs = Date.parse(`1970-01-01T${match[1]}Z`);
    const endedAt = timeOfDayMs + DAY_MS * Math.round((Date.now() - timeOfDayMs) / DAY_MS);
    return { startedAt: endedAt - Number(match[2]), endedAt };
  }

  /** @returns {Manifest} */
  readManifest() {
    return JSON.parse(readFileSync(join(this.path, "cluster.json"), "utf8"));
  }

  /** @param {string} targets names of nodes or sites, or `all`, separated by spaces */
  selectNodes(targets) {
    const names = targets.split(" ");
    return this.readManifest().nodes.filter((node) =>
      [node.name, node.site, "all"].some((name) => names.includes(name)),
    );
  }

  /**
   * Avoids the start-up time of a command.
   * @param {string} targets
   * @param {NodeJS.Signals} signal
   */
  signalNodes(targets, signal) {
    for (const { pid } of this.selectNodes(targets)) {
      // A node may have exited, and another process may have its pid.
      if (readCommandLine(pid).includes(resolve(this.path))) process.kill(pid, signal);
    }
  }

  /** @returns {import("./merchant-client.js").Target} */
  readTarget() {
    const manifest = this.readManifest();
    const hasEdges = manifest.edge_urls.length > 0;
    return {
      urls: hasEdges ? manifest.edge_urls : [manifest.url],
      gatewayUrls: Object.values(manifest.sites).flatMap((site) => site.gateway_urls),
      caCertificate: manifest.ca_certificate,
      merchantsFile: manifest.merchants_file,
      hasEdges,
    };
  }

  /** @returns {Merchant[]} */
  readMerchants() {
    return parseJsonLines(readFileSync(this.readManifest().merchants_file, "utf8"));
  }
}
