// A shop whose server never sees a card number. See docs/cards.md for how to run it.
import { randomUUID } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import Stripe from 'stripe';
import { stripe } from './client.js';

const PRICE = { amount: 2400, currency: 'usd' };
const ORDER_ID = /^[0-9a-f-]{36}$/;

// A real shop has a customer for each account, and keeps its orders in a database.
const customer = await stripe.customers.create({ name: 'Example shopper' });

/** @type {Map<string, string>} */
const paymentIdsByOrder = new Map();

const account = /** @type {{publishable_key: string}} */ (
  await stripe.rawRequest('GET', '/v1/account')
);

/** @param {string} name */
async function readPage(name) {
  const text = await readFile(new URL(name, import.meta.url), 'utf8');
  return text.replace('LANTERN_URL', String(process.env.LANTERN_URL));
}

/**
 * The idempotency key gives each order one PaymentIntent, however often its page is loaded.
 *
 * @param {string} orderId
 */
async function openOrder(orderId) {
  const payment = await stripe.paymentIntents.create(
    { ...PRICE, customer: customer.id, setup_future_usage: 'on_session', metadata: { orderId } },
    { idempotencyKey: `order-${orderId}` },
  );
  paymentIdsByOrder.set(orderId, payment.id);
  const [saved] = (await stripe.customers.listPaymentMethods(customer.id, { limit: 1 })).data;
  return {
    clientSecret: payment.client_secret,
    publishableKey: account.publishable_key,
    savedCard: saved && { id: saved.id, label: `${saved.card?.brand} ${saved.card?.last4}` },
  };
}

/**
 * A second click cannot charge again, because a PaymentIntent is paid at most once.
 *
 * @param {string} paymentId
 * @param {string} cardId the card that the button named. Lantern refuses another customer's
 */
async function payWithSavedCard(paymentId, cardId) {
  try {
    await stripe.paymentIntents.confirm(paymentId, { payment_method: cardId });
    return {};
  } catch (error) {
    if (error instanceof Stripe.errors.StripeError) {
      return { error: { message: error.message } };
    }
    throw error;
  }
}

/**
 * @param {string} route
 * @param {string} orderId
 * @param {string | null} cardId
 * @returns {Promise<[string, string] | undefined>} the content type and the body
 */
async function serveRoute(route, orderId, cardId) {
  const paymentId = paymentIdsByOrder.get(orderId);
  /** @type {(value: object) => [string, string]} */
  const encodeJson = (value) => ['application/json', JSON.stringify(value)];
  if (route === 'GET /') {
    return ['text/html', await readPage('shop.html')];
  }
  if (route === 'GET /shop-page.js') {
    return ['text/javascript', await readPage('shop-page.js')];
  }
  if (route === 'POST /orders' && ORDER_ID.test(orderId)) {
    return encodeJson(await openOrder(orderId));
  }
  if (route === 'POST /saved-card' && paymentId && cardId) {
    return encodeJson(await payWithSavedCard(paymentId, cardId));
  }
  // Only the server's own read decides whether an order is paid, never the browser's result.
  if (route === 'GET /status' && paymentId) {
    return encodeJson({ status: (await stripe.paymentIntents.retrieve(paymentId)).status });
  }
  return undefined;
}

const server = createServer(async (request, response) => {
  const url = new URL(request.url ?? '/', 'http://localhost');
  const route = `${request.method} ${url.pathname}`;
  const orderId = url.searchParams.get('order') ?? '';
  if (route === 'GET /' && !ORDER_ID.test(orderId)) {
    response.writeHead(303, { Location: `/?order=${randomUUID()}` }).end();
    return;
  }
  try {
    const result = await serveRoute(route, orderId, url.searchParams.get('card'));
    const [type, body] = result ?? ['text/plain', 'Not found'];
    response.writeHead(result ? 200 : 404, { 'Content-Type': `${type}; charset=utf-8` }).end(body);
  } catch (error) {
    console.error(error);
    response.writeHead(500).end();
  }
});
server.listen(Number(process.env.PORT ?? 0), '127.0.0.1', () => {
  const { port } = /** @type {import('node:net').AddressInfo} */ (server.address());
  console.log(`http://127.0.0.1:${port}/`);
});
