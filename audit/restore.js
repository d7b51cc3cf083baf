// The operator's part of docs/backup.md: archiving, restoring and reviewing the gap.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { LANTERN, logProgress, parseJsonLines, waitUntil } from "./cluster.js";
import { readExchanges } from "./record.js";

const RESTORED_EPOCH = 100;

export class Backup {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #archiver;
  #cluster;
  #directory;
  #archive;

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {string} directory of the run
   */
  constructor(cluster, directory) {
    this.#cluster = cluster;
    this.#directory = directory;
    this.#archive = join(directory, "archive");
  }

  async updateArchive() {
    await this.#cluster.runCommand("backup run", `${this.#archive} --once`);
    await this.verifyArchive();
  }

  /** Returns the time up to which the archive has every shard's entries. */
  async verifyArchive() {
    const output = await this.#cluster.runCommand("backup verify", this.#archive);
    const times = [...output.matchAll(/up to date at (\S+)/g)].map(([, time]) => Date.parse(time));
    if (times.length === 0) throw new Error(`backup verify printed no time: ${output}`);
    return Math.min(...times);
  }

  startArchiver() {
    const words = ["backup", "run", this.#archive, "--dir", this.#cluster.path];
    this.#archiver = spawn(LANTERN, words, { stdio: "ignore" });
  }

  async killArchiver() {
    if (this.#archiver?.kill("SIGKILL")) await once(this.#archiver, "exit");
  }

  /** Restores site a of a cluster whose nodes are all stopped and erased. */
  async restoreCluster() {
    const cluster = this.#cluster;
    const { nodes } = cluster.readManifest();
    const stores = nodes.filter(({ site, role }) => site === "a" && role === "store");
    await Promise.all(
      stores.map(({ name }) =>
        cluster.runCommand("backup restore", `${this.#archive} --node ${name}`),
      ),
    );
    await cluster.runCommand(
      "cluster rebuild-witnesses",
      `--witness witness-1 --epoch ${RESTORED_EPOCH} --active-site a`,
    );
    await Promise.all(stores.map(({ name }) => this.#startStore(name)));
    const logReplicas = nodes.filter(({ role }) => role === "log-replica").map(({ name }) => name);
    for (const target of ["a", "b", ...logReplicas, "third"]) {
      await cluster.runCommand("dev fault", `restart ${target}`);
    }
    await waitUntil("the restored cluster serves under the recovery hold", 120_000, async () => {
      const status = await cluster.getStatus().catch(() => undefined);
      return Boolean(status?.serving && status.recovery_hold);
    });
  }

  /**
   * Adopts what a merchant was told is approved, voids the rest, and releases the hold.
   * @param {import("./checkouts.js").Checkout[]} checkouts
   */
  async reviewGap(checkouts) {
    const cluster = this.#cluster;
    const gapFile = join(this.#directory, "gap.jsonl");
    await cluster.runCommand("settlement reconcile", "", gapFile);
    const gap = parseJsonLines(readFileSync(gapFile, "utf8")).filter((item) =>
      ["unknown_reference", "unrecorded_capture"].includes(item.verdict),
    );
    const { paymentsById, refundsByAmount, failedIds } = await this.#readResponses(checkouts);
    const adoptions = [];
    const voidIds = [];
    let adoptedPayments = "";
    for (const { exception_id: id, object_id: objectId, verdict, transaction } of gap) {
      const { kind, amount } = transaction;
      const fields = kind === "refund" ? refundsByAmount.get(amount) : paymentsById.get(objectId);
      if (verdict === "unrecorded_capture") {
        adoptions.push({ id });
      } else if (fields) {
        adoptions.push({ id, ...fields });
        if (kind !== "refund") adoptedPayments += `${JSON.stringify({ amount })}\n`;
      } else {
        voidIds.push(id);
      }
    }
    writeFileSync(join(this.#directory, "adopted-payments.jsonl"), adoptedPayments);
    // A refund's payment may be in the gap too.
    adoptions.sort((a, b) => Number("payment" in a) - Number("payment" in b));
    logProgress(`The gap has ${adoptions.length} items to adopt and ${voidIds.length} to void`);
    const adoptionFile = join(this.#directory, "adoptions.jsonl");
    writeFileSync(adoptionFile, adoptions.map((line) => `${JSON.stringify(line)}\n`).join(""));
    try {
      await cluster.runCommand("settlement adopt", `--file ${adoptionFile}`);
      if (voidIds.length > 0) await cluster.runCommand("settlement void", voidIds.join(" "));
      await this.#decideSuspensions(failedIds);
    } finally {
      // The merchants' open operations cannot finish during the hold.
      await cluster.runCommand("cluster release-hold", "--reason audit");
    }
  }

  /**
   * Returns the fields with which to adopt each payment and refund that a merchant holds. A refund
   * that was deferred has another id at its acquirer, so refunds are matched by amount.
   * @param {import("./checkouts.js").Checkout[]} checkouts
   */
  async #readResponses(checkouts) {
    /** @type {Map<string | undefined, object>} */
    const paymentsById = new Map();
    /** @type {Map<number, object>} */
    const refundsByAmount = new Map();
    /** @type {Map<number, string | undefined>} */
    const paymentIdsByAmount = new Map();
    /** @type {Set<string | undefined>} */
    const failedIds = new Set();
    await readExchanges(this.#directory, ({ kind, status, id, amount, merchant, key, manual }) => {
      if (status === 402) failedIds.add(id);
      if (status === 200 && kind === "payment") {
        paymentIdsByAmount.set(amount, id);
        paymentsById.set(id, { merchant, idempotency_key: key, sale: !manual });
      } else if (status === 200 && kind === "refund") {
        const payment = paymentIdsByAmount.get(amount);
        refundsByAmount.set(amount, { payment, refund: id, idempotency_key: key });
      }
    });
    for (const { merchant, calls } of checkouts) {
      for (const { action, status, id, key, chargeId, objectStatus } of calls) {
        if (status !== 200 || !chargeId || /read|capture|cancel/.test(action)) continue;
        const objectId = chargeId.replace("ch_", "pi_");
        paymentsById.set(objectId, {
          merchant,
          idempotency_key: key,
          sale: objectStatus === "succeeded",
          payment_intent: id === objectId ? undefined : id,
        });
      }
    }
    return { paymentsById, refundsByAmount, failedIds };
  }

  /** @param {Set<string | undefined>} failedIds the objects that a merchant saw fail */
  async #decideSuspensions(failedIds) {
    const exceptions = parseJsonLines(await this.#cluster.runCommand("settlement exceptions"));
    const suspensions = exceptions.filter((e) => e.kind.endsWith("_suspended") && !e.closed);
    logProgress(`${suspensions.length} captures and refunds are suspended`);
    for (const action of ["mark-failed", "resubmit"]) {
      const ids = suspensions.flatMap(({ id, object_id: objectId }) =>
        failedIds.has(objectId) === (action === "mark-failed") ? [id] : [],
      );
      if (ids.length > 0) await this.#cluster.runCommand(`settlement ${action}`, ids.join(" "));
    }
  }

  /** @param {string} name */
  async #startStore(name) {
    const logFile = join(this.#cluster.path, "logs", `${name}.log`);
    const offset = readFileSync(logFile).length;
    await this.#cluster.runCommand("dev fault", `restart ${name}`);
    await waitUntil(`${name} has logged Started`, 120_000, async () =>
      readFileSync(logFile).includes("Started", offset),
    );
  }
}
