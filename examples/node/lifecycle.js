// A payment's whole lifecycle with the official Stripe SDK. See docs/api.md for how to run it.
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import Stripe from 'stripe';
import { stripe } from './client.js';

const RETRY_DELAY_MS = 1_000;
const RESOLUTION_TIMEOUT_MS = 11 * 60_000;

/**
 * Repeats a request under one idempotency key until its outcome is final. HTTP 202 is a success
 * for the SDK, although the customer may or may not be charged. A capture or refund can stay
 * pending beyond the timeout; keep its key and try again later, or wait for its webhook.
 *
 * @template T
 * @param {string} idempotencyKey
 * @param {(options: Stripe.RequestOptions) => Promise<Stripe.Response<T>>} sendRequest
 * @returns {Promise<Stripe.Response<T>>}
 */
async function sendUntilFinal(idempotencyKey, sendRequest) {
  const deadline = Date.now() + RESOLUTION_TIMEOUT_MS;
  while (Date.now() < deadline) {
    const result = await sendRequest({ idempotencyKey });
    if (result.lastResponse.statusCode !== 202) {
      return result;
    }
    await sleep(RETRY_DELAY_MS);
  }
  throw new Error(`idempotencyKey=${idempotencyKey} is still pending`);
}

/**
 * Performs an operation exactly once. A new key is safe only after a final failure, which
 * guarantees that the previous attempt moved no money.
 *
 * @template T
 * @param {string} operationId your own identifier, stored before the first request
 * @param {(options: Stripe.RequestOptions) => Promise<Stripe.Response<T>>} sendRequest
 * @returns {Promise<Stripe.Response<T>>}
 */
async function performOnce(operationId, sendRequest) {
  const failureCodes = ['authorization_voided', 'capture_failed', 'refund_voided'];
  for (let attempt = 1; ; attempt++) {
    try {
      return await sendUntilFinal(`${operationId}-${attempt}`, sendRequest);
    } catch (error) {
      const hasFailed =
        error instanceof Stripe.errors.StripeCardError && failureCodes.includes(error.decline_code);
      if (!hasFailed || attempt === 3) {
        throw error;
      }
    }
  }
}

/**
 * @param {Promise<unknown>} request
 * @returns {Promise<InstanceType<typeof Stripe.errors.StripeError>>}
 */
async function expectError(request) {
  try {
    await request;
  } catch (error) {
    if (error instanceof Stripe.errors.StripeError) {
      return error;
    }
    throw error;
  }
  throw new Error('The request succeeded');
}

const orderId = `order-${randomUUID()}`;

const method = await performOnce(`${orderId}-card`, (options) =>
  stripe.paymentMethods.create(
    { type: 'card', card: { number: '4242424242424242', exp_month: 12, exp_year: 2049 } },
    options,
  ),
);
console.log(`stored card: ${method.card?.brand} ${method.card?.last4}`);

/**
 * @param {string} name
 * @param {Partial<Stripe.PaymentIntentCreateParams>} overrides
 * @returns {Promise<Stripe.Response<Stripe.PaymentIntent>>}
 */
function createPayment(name, overrides) {
  const parameters = { amount: 2000, currency: 'usd', confirm: true, payment_method: method.id };
  return performOnce(`${orderId}-${name}`, (options) =>
    stripe.paymentIntents.create({ ...parameters, metadata: { name }, ...overrides }, options),
  );
}

const sale = await createPayment('sale', {});
console.log(`sale: ${sale.status} ${sale.amount_received}`);

const replay = await createPayment('sale', {});
const replayHeader = replay.lastResponse.headers['idempotent-replayed'];
console.log(`replay: same id ${replay.id === sale.id}, replayed ${replayHeader}`);

const conflict = await expectError(createPayment('sale', { amount: 2001 }));
console.log(`changed request: ${conflict.rawType}`);

const retrieved = await stripe.paymentIntents.retrieve(sale.id, { expand: ['payment_method'] });
const { card } = /** @type {Stripe.PaymentMethod} */ (retrieved.payment_method);
console.log(`retrieved: ${retrieved.status} ${retrieved.metadata.name} ${card?.last4}`);

const decline = await expectError(
  createPayment('decline', { payment_method: 'pm_card_visa_chargeDeclinedInsufficientFunds' }),
);
console.log(`decline: ${decline.decline_code} ${decline.payment_intent?.status}`);

for (const amount of [500, undefined]) {
  const refund = await performOnce(`${orderId}-refund-${amount ?? 'rest'}`, (options) =>
    stripe.refunds.create({ payment_intent: sale.id, amount }, options),
  );
  console.log(`refund: ${refund.status} ${refund.amount}`);
}

const charge = await stripe.charges.retrieve(String(sale.latest_charge));
console.log(`charge: ${charge.amount_refunded} ${charge.refunded}`);

// A checkout creates its PaymentIntent first, and confirms it with one card after another.
const checkout = await performOnce(`${orderId}-hold`, (options) =>
  stripe.paymentIntents.create(
    { amount: 2000, currency: 'usd', capture_method: 'manual', metadata: { name: 'hold' } },
    options,
  ),
);
console.log(`checkout: ${checkout.status} ${checkout.client_secret?.startsWith(checkout.id)}`);

await performOnce(`${orderId}-shipping`, (options) =>
  stripe.paymentIntents.update(checkout.id, { amount: 3000 }, options),
);

/**
 * @param {string} name
 * @param {string} methodId
 * @returns {Promise<Stripe.Response<Stripe.PaymentIntent>>}
 */
function confirmCheckout(name, methodId) {
  return performOnce(`${orderId}-${name}`, (options) =>
    stripe.paymentIntents.confirm(checkout.id, { payment_method: methodId }, options),
  );
}

const refusal = await expectError(confirmCheckout('first-card', 'pm_card_visa_chargeDeclined'));
console.log(`first card: ${refusal.decline_code} ${refusal.payment_intent?.id === checkout.id}`);

const authorization = await confirmCheckout('second-card', method.id);
console.log(`authorization: ${authorization.status} ${authorization.amount_capturable}`);

const captured = await performOnce(`${orderId}-capture`, (options) =>
  stripe.paymentIntents.capture(authorization.id, { amount_to_capture: 2500 }, options),
);
console.log(`capture: ${captured.status} ${captured.amount_received}`);

const repeated = await expectError(stripe.paymentIntents.capture(authorization.id));
console.log(`second capture: ${repeated.code} ${repeated.payment_intent?.status}`);

const unneeded = await createPayment('unneeded', { capture_method: 'manual' });
const canceled = await performOnce(`${orderId}-cancel`, (options) =>
  stripe.paymentIntents.cancel(unneeded.id, { cancellation_reason: 'abandoned' }, options),
);
console.log(`cancel: ${canceled.status} ${canceled.cancellation_reason}`);

/** @type {string[]} */
const approvedNames = [];
for await (const payment of stripe.paymentIntents.list({
  limit: 2,
  created: { gte: method.created - 1 },
})) {
  if (payment.last_payment_error === null) {
    approvedNames.push(payment.metadata.name);
  }
}
console.log(`approved payments: ${approvedNames.slice(0, 3).join(' ')}`);

const transactions = await stripe.balanceTransactions.list({ limit: 4 });
console.log(`transactions: ${transactions.data.map((entry) => entry.net).join(' ')}`);

const [event] = (await stripe.events.list({ limit: 1 })).data;
const eventPayment = /** @type {Stripe.PaymentIntent} */ (event.data.object);
console.log(`latest event: ${event.type} ${eventPayment.metadata.name}`);

const balance = await stripe.balance.retrieve();
console.log(`balance: ${balance.pending[0].amount + balance.available[0].amount}`);

const customer = await performOnce(`${orderId}-customer`, (options) =>
  stripe.customers.create({ email: `${orderId}@example.com`, name: 'Ada' }, options),
);
console.log(`customer: ${customer.name}`);

const plan = { amount: 900, currency: 'usd', confirm: true, customer: customer.id };
const signUp = await performOnce(`${orderId}-sign-up`, (options) =>
  stripe.paymentIntents.create(
    { ...plan, payment_method: method.id, setup_future_usage: 'off_session' },
    options,
  ),
);
const setup = await performOnce(`${orderId}-setup`, (options) =>
  stripe.setupIntents.create(
    { customer: customer.id, payment_method: 'pm_card_mastercard', confirm: true },
    options,
  ),
);
const cards = await stripe.customers.listPaymentMethods(customer.id);
const lastDigits = cards.data.map((card) => card.card?.last4).sort();
console.log(`saved cards: ${signUp.status} ${setup.status} ${lastDigits.join(' ')}`);

/** @param {string} month */
const renewPlan = (month) =>
  performOnce(`${orderId}-${month}`, (options) =>
    stripe.paymentIntents.create({ ...plan, payment_method: method.id, off_session: true }, options),
  );
console.log(`renewal: ${(await renewPlan('february')).status}`);

await performOnce(`${orderId}-detach`, (options) =>
  stripe.paymentMethods.detach(method.id, {}, options),
);
console.log(`detached card: ${(await expectError(renewPlan('march'))).code}`);
