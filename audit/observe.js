// Records merchant traffic to a deployed cluster while something else injects faults, then settles.
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Cluster } from "./cluster.js";
import { Recorder, TRAFFIC_OPTIONS } from "./recorder.js";
import { startWebhookReceiver } from "./webhook-receiver.js";

const { values: options } = parseArgs({
  options: {
    ...TRAFFIC_OPTIONS,
    dir: { type: "string" },
    config: { type: "string" },
    url: { type: "string", multiple: true },
    "webhook-address": { type: "string" },
    "gateway-url": { type: "string", multiple: true },
    "ca-certificate": { type: "string" },
    "merchants-file": { type: "string" },
    duration: { type: "string", default: "300" },
  },
});
const { dir: directory, config, url: urls } = options;
const { "gateway-url": gatewayUrls, "ca-certificate": caCertificate } = options;
const merchantsFile = options["merchants-file"];
if (!directory || !config || !urls || !gatewayUrls || !caCertificate || !merchantsFile) {
  throw new Error(
    "Usage: observe.js --dir NEW_DIRECTORY --config FILE --url EDGE_URL... --gateway-url URL... " +
      "--ca-certificate FILE --merchants-file FILE [--webhook-address IP:PORT] [--rate N] " +
      "[--duration SECONDS] [--storm-epochs A,B]",
  );
}

mkdirSync(directory);
const target = { urls, gatewayUrls, caCertificate, merchantsFile, hasEdges: true };
const recorder = new Recorder(directory, new Cluster(config, "--config"), target);
// A wrong URL or certificate fails here, before any payment.
await recorder.client.fetchDocument({
  merchant: recorder.client.merchants[0],
  path: "/v1/balance",
});
if (options["webhook-address"]) {
  const [host, port] = options["webhook-address"].split(":");
  const outputFile = join(directory, "webhooks.jsonl");
  await startWebhookReceiver(recorder.client, outputFile, host, Number(port));
}
recorder.startTraffic(options);
await sleep(1000 * Number(options.duration));
await recorder.stopTraffic();
await recorder.closeBatches();
await recorder.recordFinalState();
process.exit();
