// The operator's part of docs/payouts.md, the bank, and the merchants' final view of their money.
import { appendFileSync, existsSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { logProgress, waitUntil } from "./cluster.js";
import { fetchList } from "./lists.js";

/**
 * @typedef {{id: string, merchant: string, amount: number, uploadedAt: number}} Transfer
 * @typedef {{merchant: string, available: number, pending: number,
 *   payouts: {amount: number, status: string}[], disputes: {amount: number, status: string}[]}} Books
 */

/** The plan of every merchant: 2.9% and 30 cents. */
export const calculateFee = (/** @type {number} */ amount) =>
  Math.floor((29 * amount + 500) / 1000) + 30;

const PAYOUT_TIMEOUT_MS = 300_000;
/** Lantern reads each dispute report at least once a minute. */
const DISPUTE_DELAY_MS = 65_000;
const CONCURRENT_READ_COUNT = 40;
/** The sandbox's test account of merchant N has this number plus N. */
const FIRST_ACCOUNT_NUMBER = 1_000_000_000;
const TRANSFER_PATTERN =
  /<EndToEndId>(.+?)<.*?<InstdAmt Ccy="USD">(\d+)\.(\d\d)<.*?<CdtrAcct><Id><Othr><Id>(\d+)</g;

export class Finance {
  /** @type {Transfer[]} */
  #transfers = [];
  /** @type {Promise<unknown>} */
  #runningPayout = Promise.resolve();
  #abortController = new AbortController();
  #recorder;
  #outputDirectory;

  /** @param {import("./recorder.js").Recorder} recorder */
  constructor(recorder) {
    this.#recorder = recorder;
    this.#outputDirectory = join(recorder.cluster.path, "payouts");
  }

  async setFeePlan() {
    const plan = "default --percent 2.9 --fixed usd=0.30";
    await this.#recorder.cluster.runCommand("payout set-plan", plan);
    await sleep(2000);
  }

  /**
   * Returns as soon as the run has posted the payout of the first merchant, so that the next fault
   * interrupts it.
   */
  async startPayoutRun() {
    await this.#runningPayout;
    const { client } = this.#recorder;
    const request = { merchant: client.merchants[0], path: "/v1/payouts?limit=1" };
    const fetchLastId = async () => (await client.fetchDocument(request)).data[0]?.id;
    const previousId = await fetchLastId();
    let hasEnded = false;
    this.#runningPayout = this.payBalances().finally(() => (hasEnded = true));
    this.#runningPayout.catch(() => undefined);
    while (!hasEnded && (await fetchLastId()) === previousId) await sleep(5);
  }

  /** Sends SIGKILL to the running command, which is then repeated. */
  killPayoutCommand() {
    this.#abortController.abort();
  }

  /** Enters the bank's return of the last transfer twice. */
  async returnPayout() {
    await this.#runningPayout;
    const transfer = this.#transfers.at(-1);
    if (!transfer) throw new Error("The bank has no transfer to return");
    const enterReturn = () =>
      this.#recorder.cluster.runCommand("payout return", `${transfer.id} --reason AC04`);
    await Promise.all([enterReturn(), enterReturn()]);
    this.#appendLine("returns.jsonl", transfer);
    // The return stops payouts to the implicit test account, until that is set and removed.
    const accountNumber = FIRST_ACCOUNT_NUMBER + Number(transfer.merchant.slice("acct_".length));
    for (const options of [
      `--routing-number 110000000 --account-number ${accountNumber}`,
      "--iban none",
    ]) {
      await this.#recorder.cluster.runCommand("merchant billing", `${transfer.merchant} ${options}`);
    }
  }

  /** Has the acquirers decide the last disputes, pays every balance, and reads all merchants' books. */
  async recordFinalState() {
    await this.#runningPayout;
    await this.#recorder.closeBatches();
    const { merchants } = this.#recorder.client;
    const deadline = Date.now() + DISPUTE_DELAY_MS;
    let books = await this.#fetchBooks(merchants);
    const disputedMerchants = merchants.filter((_, index) => books[index].disputes.length > 0);
    while (Date.now() < deadline && books.some((b) => b.disputes.some(isUndecided))) {
      await sleep(1000);
      books = await this.#fetchBooks(disputedMerchants);
    }
    await this.payBalances();
    for (const line of await this.#fetchBooks(merchants)) this.#appendLine("books.jsonl", line);
  }

  /** Repeats the command until it succeeds. The bank gets each file as soon as a command has ended. */
  payBalances() {
    const { cluster } = this.#recorder;
    return this.#recorder.recordInterval({ type: "payout", name: "" }, () =>
      waitUntil("lantern payout run succeeds", PAYOUT_TIMEOUT_MS, async () => {
        this.#abortController = new AbortController();
        const { signal } = this.#abortController;
        const { exitCode, stderr } = await cluster.tryCommand("payout run", "", undefined, signal);
        logProgress(`payout run exited with ${exitCode}: ${stderr.trim()}`);
        this.#uploadFiles();
        return exitCode === 0;
      }),
    );
  }

  #uploadFiles() {
    const names = existsSync(this.#outputDirectory) ? readdirSync(this.#outputDirectory) : [];
    for (const name of names.filter((name) => name.endsWith(".xml"))) {
      const file = join(this.#outputDirectory, name);
      const matches = readFileSync(file, "utf8").matchAll(TRANSFER_PATTERN);
      for (const [, id, dollars, cents, account] of matches) {
        const merchant = `acct_${`${Number(account) - FIRST_ACCOUNT_NUMBER}`.padStart(9, "0")}`;
        const transfer = { id, merchant, amount: Number(dollars + cents), uploadedAt: Date.now() };
        this.#transfers.push(transfer);
        this.#appendLine("transfers.jsonl", transfer);
      }
      rmSync(file);
    }
  }

  /**
   * @param {import("./cluster.js").Merchant[]} merchants
   * @returns {Promise<Books[]>}
   */
  async #fetchBooks(merchants) {
    const { client } = this.#recorder;
    /** @type {Books[]} */
    const books = [];
    const entries = merchants.entries();
    const readEntries = async () => {
      for (const [index, merchant] of entries) {
        const balance = await client.fetchDocument({ merchant, path: "/v1/balance" });
        /** @param {string} name */
        const fetchItems = async (name) =>
          (await fetchList(client, merchant, name)).map(({ amount, status = "" }) => ({
            amount,
            status,
          }));
        books[index] = {
          merchant: merchant.id,
          available: balance.available[0]?.amount ?? 0,
          pending: balance.pending[0]?.amount ?? 0,
          payouts: await fetchItems("payouts"),
          disputes: await fetchItems("disputes"),
        };
      }
    };
    await Promise.all(Array.from({ length: CONCURRENT_READ_COUNT }, readEntries));
    return books;
  }

  /**
   * @param {string} name
   * @param {object} value
   */
  #appendLine(name, value) {
    appendFileSync(join(this.#recorder.directory, name), `${JSON.stringify(value)}\n`);
  }
}

/** @param {{status: string}} dispute */
const isUndecided = ({ status }) => !["won", "lost"].includes(status);
