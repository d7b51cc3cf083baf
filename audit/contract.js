// Checks the documented names, shapes, headers, exit statuses and defaults on a default sandbox.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync, statSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { connect } from "node:http2";
import { request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, parseJsonLines, waitUntil } from "./cluster.js";
import { HOSTS } from "./payment-checks.js";

const BASE_PORT = Number(process.env.BASE_PORT ?? 9000);
const ACQUIRERS = ["a", "b", "c", "d", "e", "f"];
const cluster = new Cluster(join(mkdtempSync(join(tmpdir(), "lantern-contract-")), "cluster"));
const readCertificate = () => readFileSync(cluster.readManifest().ca_certificate);
/** @param {string} fault */
const injectFault = (fault) => cluster.runCommand("dev fault", fault);
/** @param {string} command */
const readRows = async (command) => parseJsonLines(await cluster.runCommand(command));
/** @param {number} pid */
const readCommandLine = async (pid) => (await readFile(`/proc/${pid}/cmdline`, "utf8")).split("\0");
/**
 * Returns whether every thread has exited, whether or not init has reaped the process.
 * @param {number} pid
 */
const hasExited = async (pid) => {
  const status = await readFile(`/proc/${pid}/status`, "utf8").catch(() => "");
  return status === "" || (/^State:\s+[ZX]/m.test(status) && /^Threads:\s+[01]$/m.test(status));
};
/** @param {string} mode */
const setAcquirerModes = async (mode) => {
  for (const name of ACQUIRERS) await injectFault(`acquirer ${name} ${mode}`);
};

/**
 * Sends one payment over a new HTTP/1.1 connection.
 * @param {string} key
 * @param {{url?: string, json?: boolean, fields?: Record<string, any>, prefer?: string,
 *   timeoutMs?: number}} [options]
 */
async function sendPayment(
  key,
  { url = cluster.readManifest().url, json = false, fields = {}, prefer, timeoutMs = 20_000 } = {},
) {
  /** @type {Record<string, any>} */
  const parameters = {
    amount: 1999,
    currency: "usd",
    confirm: true,
    payment_method: "pm_card_visa",
    ...fields,
  };
  const outgoing = request(`${url}/v1/payment_intents`, {
    method: "POST",
    agent: false,
    ca: readCertificate(),
    signal: AbortSignal.timeout(timeoutMs),
    headers: {
      authorization: `Bearer ${cluster.readMerchants()[0].api_key}`,
      "content-type": json ? "application/json" : "application/x-www-form-urlencoded",
      ...(key ? { "idempotency-key": key } : {}),
      ...(prefer ? { prefer } : {}),
    },
  });
  outgoing.end(json ? JSON.stringify(parameters) : new URLSearchParams(parameters).toString());
  const [response] = await once(outgoing, "response");
  const body = await text(response);
  return {
    status: response.statusCode,
    headers: response.headers,
    body,
    document: JSON.parse(body),
  };
}

/**
 * Sends one form-encoded payment. node:http2 uses Huffman coding and the HPACK dynamic table, which
 * http2-connection.js does not.
 * @param {import("node:http2").ClientHttp2Session} session
 * @param {string} key
 * @param {{headers?: Record<string, string>, bodySuffix?: string}} [options]
 */
async function sendHttp2Payment(session, key, { headers = {}, bodySuffix = "" } = {}) {
  const stream = session.request(
    {
      ":method": "POST",
      ":path": "/v1/payment_intents",
      authorization: `Bearer ${cluster.readMerchants()[0].api_key}`,
      "content-type": "application/x-www-form-urlencoded",
      "idempotency-key": key,
      ...headers,
    },
    { signal: AbortSignal.timeout(20_000) },
  );
  stream.end(`amount=1999&currency=usd&confirm=true&payment_method=pm_card_visa${bodySuffix}`);
  const [responseHeaders] = await once(stream, "response");
  return { status: responseHeaders[":status"], body: await text(stream) };
}

/** @param {string} site */
const waitUntilServingFrom = (site) =>
  waitUntil(`site ${site} serves`, 30_000, async () => {
    const response = await sendPayment("approved").catch(() => undefined);
    return response?.status === 200 && response.headers["lantern-site"] === site;
  });

/** @param {Awaited<ReturnType<typeof sendPayment>>} response */
function assertRetryableRefusal(response) {
  assert.equal(response.status, 503);
  assert.match(response.headers["retry-after"], /^\d+$/);
  assert.equal(response.headers["stripe-should-retry"], "true");
  assert.match(response.headers["lantern-epoch"], /^\d+$/);
}

describe("a default sandbox", () => {
  let approvedBody = "";

  before(() => cluster.runCommand("dev up", `--base-port ${BASE_PORT}`));
  after(async () => {
    await cluster.runCommand("dev down");
    rmSync(join(cluster.path, ".."), { recursive: true });
  });

  it("starts with site a active and an empty ledger", async () => {
    const status = await cluster.getStatus();
    assert.ok(Number.isInteger(status.epoch));
    assert.deepEqual(
      [status.active_site, status.standby_in_sync, status.in_doubt_count],
      ["a", true, 0],
    );
    assert.equal(await cluster.runCommand("ledger export"), "");
    assert.equal(await cluster.runCommand("dev acquirer-log"), "");
  });

  it("describes its nodes and merchants", async () => {
    assert.equal(cluster.readMerchants().filter(({ id, api_key }) => id && api_key).length, 100);
    const logs = readdirSync(join(cluster.path, "logs"));
    for (const node of cluster.readManifest().nodes) {
      assert.ok((await readCommandLine(node.pid)).includes(node.role));
      assert.ok(statSync(node.data_directory).isDirectory());
      assert.ok(logs.includes(`${node.name}.log`));
    }
  });

  it("speaks HTTP/2 and HTTP/1.1 at every URL, and refuses at the standby", async () => {
    const { url, sites } = cluster.readManifest();
    const activeUrls = [url, sites.a.url, ...sites.a.gateway_urls];
    for (const target of [...activeUrls, sites.b.url, ...sites.b.gateway_urls]) {
      const isActive = activeUrls.includes(target);
      const portOffset = Number(new URL(target).port) - BASE_PORT;
      assert.ok(portOffset >= 0 && portOffset < 500);
      const session = connect(target, { ca: readCertificate() });
      const [ready] = await once(session.request({ ":path": "/ready" }).resume(), "response");
      session.close();
      assert.equal(ready[":status"], isActive ? 200 : 503, target);
      const response = await sendPayment("each-url", { url: target });
      assert.equal(response.headers["lantern-site"], isActive ? "a" : "b");
      if (isActive) assert.equal(response.status, 200);
      else assertRetryableRefusal(response);
    }
  });

  it("approves with two round trips between the sites, and replays", async () => {
    const startedAt = Date.now();
    const first = await sendPayment("approved");
    const acquirerMs = Number(/^acquirer;dur=([\d.]+)$/.exec(first.headers["server-timing"])?.[1]);
    assert.ok(Date.now() - startedAt - acquirerMs >= 120);
    assert.deepEqual(
      [first.status, first.document.status, first.document.outcome],
      [200, "succeeded", "approved"],
    );
    assert.equal(first.headers["idempotent-replayed"], undefined);
    approvedBody = first.body;
    const replay = await sendPayment("approved", { json: true });
    assert.deepEqual(
      [replay.status, replay.body, replay.headers["idempotent-replayed"]],
      [200, first.body, "true"],
    );
    assert.equal((await sendPayment("approved", { fields: { amount: 2000 } })).status, 400);
    assert.notEqual((await sendPayment("Approved")).document.id, first.document.id);
    assert.equal((await sendPayment("")).status, 400);
  });

  it("keeps an HTTP/2 connection usable after refusals, and leaves their key unused", async (t) => {
    const session = connect(cluster.readManifest().url, { ca: readCertificate() });
    t.after(() => session.destroy());
    const [settings] = await once(session, "remoteSettings");
    assert.equal(settings.maxConcurrentStreams, 16_384);
    for (const [expectedStatus, options] of /** @type {const} */ ([
      [400, { headers: { "stripe-account": "acct_1" } }],
      [413, { bodySuffix: "&".repeat(256 * 1024) }],
      [431, { headers: { "x-padding": "x".repeat(16 * 1024) } }],
    ])) {
      assert.equal((await sendHttp2Payment(session, "http2", options)).status, expectedStatus);
    }
    assert.ok((await readRows("ledger export")).every((row) => row.idempotency_key !== "http2"));
    // Each body spans two DATA frames.
    const entries = Array.from({ length: 50 }, (_, index) => [`k${index}`, "v".repeat(500)]);
    const bodySuffix = entries.map(([name, value]) => `&metadata[${name}]=${value}`).join("");
    const first = await sendHttp2Payment(session, "http2", { bodySuffix });
    assert.equal(first.status, 200);
    assert.deepEqual(JSON.parse(first.body).metadata, Object.fromEntries(entries));
    const replays = Array.from({ length: 50 }, () =>
      sendHttp2Payment(session, "http2", { bodySuffix }),
    );
    for (const replay of await Promise.all(replays)) assert.deepEqual(replay, first);
    assert.equal((await sendHttp2Payment(session, "approved")).body, approvedBody);
  });

  it("takes card data as JSON, and holds a manual capture", async () => {
    const card = { number: "4242424242424242", exp_month: 12, exp_year: 2040, cvc: "123" };
    const fields = {
      payment_method: undefined,
      payment_method_data: { type: "card", card },
      capture_method: "manual",
    };
    const { status, document } = await sendPayment("manual", { json: true, fields });
    assert.deepEqual(
      [status, document.status, document.outcome],
      [200, "requires_capture", "approved"],
    );
  });

  it("declines with the PaymentIntent in the error", async () => {
    const fields = { payment_method: "pm_card_visa_chargeDeclined" };
    const { status, document } = await sendPayment("declined", { fields });
    const { type, payment_intent: intent } = document.error;
    assert.deepEqual(
      [status, type, intent.status, intent.outcome],
      [402, "card_error", "requires_payment_method", "declined"],
    );
  });

  it("answers pending for a lost response, and then the acquirer's outcome", async () => {
    await setAcquirerModes("drop-responses");
    const { status, headers, document } = await sendPayment("dropped", {
      fields: { amount: 7001 },
      prefer: "wait=0",
    });
    await setAcquirerModes("normal");
    assert.deepEqual([status, document.status, document.outcome], [202, "processing", "pending"]);
    assert.match(headers["retry-after"], /^\d+$/);
    await waitUntil(
      "the payment is approved",
      600_000,
      async () => (await sendPayment("dropped", { fields: { amount: 7001 } })).status === 200,
    );
    const events = (await readRows("dev acquirer-log")).filter(
      (event) => event.event === "authorization",
    );
    assert.deepEqual(
      events.filter((e) => e.amount === 7001).map((e) => e.responded_at_ms),
      [null],
    );
  });

  it("lets the first call for a lost response wait for the outcome", async () => {
    await setAcquirerModes("drop-responses");
    const { status, document } = await sendPayment("awaited", { timeoutMs: 70_000 });
    await setAcquirerModes("normal");
    assert.deepEqual([status, document.status, document.outcome], [200, "succeeded", "approved"]);
  });

  it("fails a payment that never reached its acquirer", async () => {
    let endsAt = Infinity;
    const cut = injectFault("cut-acquirers a").finally(() => (endsAt = Date.now() + 500));
    const responses = [];
    while (responses.length < 100 || Date.now() < endsAt) {
      responses.push(sendPayment(`lost-${responses.length}`).catch(() => undefined));
      await sleep(30);
    }
    await Promise.all([cut, ...responses]);
    await waitUntilServingFrom("b");
    await injectFault("heal cut-acquirers a");
    await waitUntil("no payment is pending", 600_000, async () =>
      (await readRows("ledger export")).every((row) => row.outcome !== "pending"),
    );
    assert.equal((await cluster.getStatus()).in_doubt_count, 0);
    const failed = (await readRows("ledger export")).find((row) => row.outcome === "failed");
    const { status, document } = await sendPayment(failed.idempotency_key);
    const { code, decline_code, payment_intent: intent } = document.error;
    assert.deepEqual(
      [status, code, decline_code, intent.status, intent.outcome],
      [402, "processing_error", "authorization_voided", "requires_payment_method", "failed"],
    );
  });

  it("switches over", async () => {
    await cluster.waitUntilReplicated();
    await cluster.runCommand("switchover", "--to a");
    assert.equal((await cluster.getStatus()).active_site, "a");
    assert.equal((await sendPayment("approved")).body, approvedBody);
  });

  it("replays nothing when neither site reaches the witnesses", async () => {
    await injectFault("cut-witness b");
    await injectFault("cut-witness a");
    await sleep(3000);
    const response = await sendPayment("approved", {
      url: cluster.readManifest().sites.a.gateway_urls[0],
    });
    await injectFault("heal cut-witness a");
    await waitUntilServingFrom("a");
    await injectFault("heal");
    assertRetryableRefusal(response);
  });

  it("names the cause of a failure on stderr", async () => {
    for (const [command, commandArguments, cause] of [
      ["dev fault", "wipe a", "running"],
      ["dev fault", "kill c-store-9", "c-store-9"],
      ["dev fault", "acquirer z down", "z"],
      ["dev fault", "explode", "explode"],
      ["switchover", "--to z", "z"],
    ]) {
      const { exitCode, stdout, stderr } = await cluster.tryCommand(command, commandArguments);
      assert.ok(
        exitCode && stdout === "" && stderr.includes(cause),
        `${commandArguments}: ${stderr}`,
      );
    }
  });

  it("keeps its data across dev down, and tolerates a repeated dev up", async () => {
    const { url, nodes } = cluster.readManifest();
    await cluster.runCommand("dev down");
    for (const node of nodes) assert.ok(await hasExited(node.pid), node.name);
    assert.notEqual((await cluster.tryCommand("status", "--json")).exitCode, 0);
    await cluster.runCommand("dev up");
    assert.equal(cluster.readManifest().url, url);
    assert.equal((await sendPayment("approved")).body, approvedBody);
    await cluster.runCommand("dev up");
    assert.equal((await sendPayment("after-restart")).status, 200);
  });

  for (const [lost, survivor] of ["ab", "ba"]) {
    it(`runs the operator commands with site ${lost} destroyed`, async () => {
      await injectFault(`kill ${lost}`);
      await injectFault(`wipe ${lost}`);
      await waitUntilServingFrom(survivor);
      const status = await cluster.getStatus();
      assert.deepEqual([status.active_site, status.standby_in_sync], [survivor, false]);
      assert.notEqual((await cluster.tryCommand("switchover", `--to ${lost}`)).exitCode, 0);
      const { document } = await sendPayment(`without-${lost}`);
      await cluster.runCommand("settlement close");
      const rows = await readRows("ledger export");
      assert.equal(rows.find((row) => row.id === document.id).epoch, status.epoch);
      assert.equal(rows.find((row) => row.idempotency_key === "declined").outcome, "declined");
      const sales = rows.filter(
        (row) => row.outcome === "approved" && row.idempotency_key !== "manual",
      );
      assert.equal(
        (await readRows("dev acquirer-log")).filter((e) => e.event === "settled").length,
        sales.length,
      );
      await injectFault(`restart ${lost}`);
      await cluster.waitUntilReplicated();
    });
  }

  it("writes no card number or API key to the nodes' data or logs", async () => {
    await cluster.runCommand("dev down");
    const contents = ["data", "logs"]
      .flatMap((name) =>
        readdirSync(join(cluster.path, name), { recursive: true, withFileTypes: true }),
      )
      .filter((entry) => entry.isFile())
      .map((entry) => readFileSync(join(entry.parentPath, entry.name)));
    /** @param {string | Buffer} value */
    const isStored = (value) => contents.some((content) => content.includes(value));
    assert.ok(isStored("after-restart"), "the search finds an idempotency key");
    const cardNumber = "4242424242424242";
    assert.ok(!isStored(cardNumber) && !isStored(Buffer.from(cardNumber, "hex")));
    assert.ok(!isStored(cluster.readMerchants()[0].api_key));
  });

  it("writes acquirer records of the documented shapes", async () => {
    /** @type {Record<string, Record<string, string>>} */
    const shapes = {
      authorization: {
        reference: "string",
        amount: "number",
        currency: "string",
        approved: "boolean",
      },
      batch_closed: {},
      capture: { original_transaction_id: "string", amount: "number", approved: "boolean" },
      inquiry: { rate_limited: "boolean" },
      reversal: { matched: "boolean" },
      settled: { transaction_id: "string", amount: "number" },
    };
    const events = await readRows("dev acquirer-log");
    const names = new Set(events.map((event) => event.event));
    const hasHostSale = events.some((e) => e.event === "settled" && HOSTS.includes(e.acquirer));
    const expectedNames = Object.keys(shapes).filter((name) => name !== "capture" || hasHostSale);
    assert.deepEqual([...names].sort(), expectedNames);
    for (const event of events) {
      const shape = { acquirer: "string", received_at_ms: "number", ...shapes[event.event] };
      const types = Object.keys(shape).map((name) => typeof event[name]);
      assert.deepEqual(types, Object.values(shape), JSON.stringify(event));
      assert.equal("batch_id" in event, ["settled", "batch_closed"].includes(event.event));
      if (event.event === "authorization" || event.matched) assert.ok("transaction_id" in event);
    }
  });
});
