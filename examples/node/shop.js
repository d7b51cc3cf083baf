// A shop whose server never sees a card number. See docs/cards.md for how to run it.
import { randomUUID } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import Stripe from 'stripe';
import { stripe } from './client.js';

const PRICE = { amount: 2400, currency: 'usd' };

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

async function createOrder() {
  const orderId = randomUUID();
  const payment = await stripe.paymentIntents.create(
    { ...PRICE, customer: customer.id, setup_future_usage: 'on_session', metadata: { orderId } },
    { idempotencyKey: `order-${orderId}` },
  );
  paymentIdsByOrder.set(orderId, payment.id);
  const savedCard = await findSavedCard();
  return {
    orderId,
    clientSecret: payment.client_secret,
    publishableKey: account.publishable_key,
    savedCard: savedCard && `${savedCard.card?.brand} ${savedCard.card?.last4}`,
  };
}

async function findSavedCard() {
  return (await stripe.customers.listPaymentMethods(customer.id, { limit: 1 })).data.at(0);
}

/**
 * A second click cannot charge again, because a PaymentIntent is paid at most once.
 *
 * @param {string} paymentId
 */
async function payWithSavedCard(paymentId) {
  try {
    await stripe.paymentIntents.confirm(paymentId, { payment_method: (await findSavedCard())?.id });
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
 * @param {string | undefined} paymentId that of the order in the query
 * @returns {Promise<[string, string] | undefined>} the content type and the body
 */
async function serveRoute(route, paymentId) {
  /** @type {(value: object) => [string, string]} */
  const encodeJson = (value) => ['application/json', JSON.stringify(value)];
  if (route === 'GET /') {
    return ['text/html', await readPage('shop.html')];
  }
  if (route === 'GET /shop-page.js') {
    return ['text/javascript', await readPage('shop-page.js')];
  }
  if (route === 'POST /orders') {
    return encodeJson(await createOrder());
  }
  if (route === 'POST /saved-card' && paymentId) {
    return encodeJson(await payWithSavedCard(paymentId));
  }
  // Only the server's own read decides whether an order is paid, never the browser's result.
  if (route === 'GET /status' && paymentId) {
    return encodeJson({ status: (await stripe.paymentIntents.retrieve(paymentId)).status });
  }
  return undefined;
}

const server = createServer(async (request, response) => {
  const url = new URL(request.url ?? '/', 'http://localhost');
  const paymentId = paymentIdsByOrder.get(url.searchParams.get('order') ?? '');
  try {
    const result = await serveRoute(`${request.method} ${url.pathname}`, paymentId);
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
