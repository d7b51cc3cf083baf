// Records merchant traffic to a deployed cluster while something else injects faults, then settles.
import { mkdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Cluster } from "./cluster.js";
import { Recorder, TRAFFIC_OPTIONS } from "./recorder.js";

const { values: options } = parseArgs({
  options: {
    ...TRAFFIC_OPTIONS,
    dir: { type: "string" },
    config: { type: "string" },
    url: { type: "string" },
    "gateway-url": { type: "string", multiple: true },
    "ca-certificate": { type: "string" },
    "merchants-file": { type: "string" },
    duration: { type: "string", default: "300" },
  },
});
const { dir: directory, config, url } = options;
const { "gateway-url": gatewayUrls, "ca-certificate": caCertificate } = options;
const merchantsFile = options["merchants-file"];
if (!directory || !config || !url || !gatewayUrls || !caCertificate || !merchantsFile) {
  throw new Error(
    "Usage: observe.js --dir NEW_DIRECTORY --config FILE --url URL --gateway-url URL... " +
      "--ca-certificate FILE --merchants-file FILE [--rate N] [--duration SECONDS] [--storm-epochs A,B]",
  );
}

mkdirSync(directory);
const target = { url, gatewayUrls, caCertificate, merchantsFile };
const recorder = new Recorder(directory, new Cluster(config, "--config"), target);
// A wrong URL or certificate fails here, before any payment.
await recorder.client.fetchDocument({
  merchant: recorder.client.merchants[0],
  path: "/v1/balance",
});
recorder.startTraffic(options);
await sleep(1000 * Number(options.duration));
await recorder.stopTraffic();
await recorder.closeBatches();
await recorder.recordFinalState();
process.exit();
