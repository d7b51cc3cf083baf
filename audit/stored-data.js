// Searches the nodes' files for the checkouts' personal data. It misses most of that in compressed
// files, so `lantern erasure check` runs beside it.
import { appendFileSync } from "node:fs";
import { readFile, readdir } from "node:fs/promises";
import { join, relative } from "node:path";
import { MARKER_PATTERN } from "./checkouts.js";

/**
 * A file that has a checkout's marker. A redaction before `dueAt` should have removed it.
 * @typedef {{file: string, dueAt: number}} StoredCopy
 */

/**
 * Appends a line to `outputFile` for each marker and node.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {number} deadlineMs the cluster's erasure deadline
 * @param {string} outputFile
 */
export async function recordStoredMarkers(cluster, deadlineMs, outputFile) {
  const dueAt = Date.now() - deadlineMs;
  for (const { data_directory: directory } of cluster.readManifest().nodes) {
    /** @type {Map<number, string>} */
    const filesByAmount = new Map();
    for (const name of await readdir(directory, { recursive: true })) {
      const path = join(directory, name);
      const text = await readFile(path, "latin1").catch((error) => {
        // The node deletes files meanwhile.
        if (!["ENOENT", "EISDIR"].includes(error.code)) throw error;
        return "";
      });
      for (const [, amount] of text.matchAll(MARKER_PATTERN)) {
        filesByAmount.set(Number(amount), relative(cluster.path, path));
      }
    }
    const lines = [...filesByAmount].map(([amount, file]) => ({ amount, file, dueAt }));
    appendFileSync(outputFile, lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  }
}
