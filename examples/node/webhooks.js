// Receives one signed webhook, and verifies it with the official Stripe SDK. It needs a sandbox,
// because a production cluster refuses loopback addresses. See docs/webhooks.md.
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { buffer } from 'node:stream/consumers';
import { stripe } from './client.js';

const server = createServer().listen(0, '127.0.0.1');
await once(server, 'listening');
const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
const endpoint = await stripe.webhookEndpoints.create({
  url: `http://127.0.0.1:${port}/lantern`,
  enabled_events: ['payment_intent.amount_capturable_updated'],
});

const delivery = once(server, 'request');
const payment = await stripe.paymentIntents.create(
  {
    amount: 2000,
    currency: 'eur',
    confirm: true,
    capture_method: 'manual',
    payment_method: 'pm_card_visa',
    description: 'Café ☕',
  },
  { idempotencyKey: `order-${randomUUID()}` },
);

// The signature covers the raw bytes, so verify them before any parsing.
const [request, response] = await delivery;
const event = stripe.webhooks.constructEvent(
  await buffer(request),
  request.headers['stripe-signature'],
  endpoint.secret ?? '',
);
response.setHeader('Connection', 'close').end();
if (event.type === 'payment_intent.amount_capturable_updated') {
  const { id, description } = event.data.object;
  console.log(`verified event: same id ${id === payment.id}, description ${description}`);
}

await stripe.webhookEndpoints.del(endpoint.id);
server.close();
