// Subscribes some merchants to every event, and records the deliveries. Only a cluster with
// `sandbox: true` posts to it.
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

const SUBSCRIBED_SHARE = 0.2;
const MAX_SUBSCRIBER_COUNT = 200;

/**
 * @param {import("./merchant-client.js").MerchantClient} client
 * @param {string} outputFile receives a line for each subscriber, and then one for each delivery
 * @param {string} host this machine's address, at which the gateways reach it
 * @param {number} listenPort 0 for any free port
 */
export async function startWebhookReceiver(client, outputFile, host = "127.0.0.1", listenPort = 0) {
  /** @type {Map<string | undefined, string>} */
  const secretsByPath = new Map();
  /** @param {object} value */
  const appendLine = (value) => appendFileSync(outputFile, `${JSON.stringify(value)}\n`);
  const server = createServer(async (request, response) => {
    // A gateway that is killed while it sends leaves no complete body.
    const body = await text(request).catch(() => undefined);
    if (body === undefined) return;
    const [, seconds, signature] =
      /t=(\d+),v1=(\w+)/.exec(`${request.headers["stripe-signature"]}`) ?? [];
    const hmac = createHmac("sha256", secretsByPath.get(request.url) ?? "");
    const isSigned = hmac.update(`${seconds}.${body}`).digest("hex") === signature;
    const { id, type, data } = JSON.parse(body);
    appendLine({ id, type, amount: data.object.amount, merchant: request.url?.slice(1), isSigned });
    response.end();
  });
  await once(server.listen(listenPort, host), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const count = Math.min(
    Math.ceil(SUBSCRIBED_SHARE * client.merchants.length),
    MAX_SUBSCRIBER_COUNT,
  );
  await Promise.all(
    client.merchants.slice(-count).map(async (merchant) => {
      const endpoint = await client.fetchDocument({
        merchant,
        path: "/v1/webhook_endpoints",
        key: "webhook-endpoint",
        body: `url=http://${host}:${port}/${merchant.id}&enabled_events[]=*`,
      });
      secretsByPath.set(`/${merchant.id}`, endpoint.secret);
      appendLine({ subscriber: merchant.id });
    }),
  );
}
