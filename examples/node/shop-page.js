// The browser's part of shop.js. The order's id is in the page's address, so a reload resumes it.
const RETRY_DELAY_MS = 1_000;
const REQUEST_TIMEOUT_MS = 90_000;

const { Lantern } = /** @type {any} */ (window);
const [payButton, savedCardButton] = document.querySelectorAll('button');
const resultText = /** @type {HTMLElement} */ (document.getElementById('result'));

function waitForRetry() {
  return new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
}

/**
 * Repeats a request about this order until the shop responds. Each one is safe to repeat.
 *
 * @param {string} method
 * @param {string} path
 * @param {string} [query] further parameters
 */
async function callShop(method, path, query = '') {
  for (;;) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const body = await fetch(path + location.search + query, { method, signal })
      .then((response) => (response.ok ? response.json() : undefined))
      .catch(() => undefined);
    if (body) {
      return body;
    }
    resultText.textContent = 'The shop does not respond. Trying again…';
    await waitForRetry();
  }
}

/**
 * Waits until no payment of the order is in progress, and enables the buttons if it is unpaid.
 *
 * @param {string} unpaidText
 */
async function showFinalStatus(unpaidText) {
  let { status } = await callShop('GET', '/status');
  while (status === 'processing') {
    resultText.textContent = 'Paying…';
    await waitForRetry();
    ({ status } = await callShop('GET', '/status'));
  }
  const isPaid = status === 'succeeded';
  resultText.textContent = isPaid ? 'Paid. Thank you.' : unpaidText;
  payButton.disabled = savedCardButton.disabled = isPaid;
}

/** @param {() => Promise<{error?: {message: string}}>} confirmPayment */
async function payOrder(confirmPayment) {
  payButton.disabled = savedCardButton.disabled = true;
  resultText.textContent = 'Paying…';
  const { error } = await confirmPayment();
  await showFinalStatus(`Not paid. ${error?.message ?? ''}`);
}

const order = await callShop('POST', '/orders');
await showFinalStatus('');
if (!Lantern) {
  payButton.disabled = true;
  resultText.textContent ||= 'The card field could not be loaded. Reload the page.';
} else {
  const lantern = Lantern(order.publishableKey);
  const card = lantern.elements().create('card');
  card.mount('#card');
  card.on('change', () => {
    if (!payButton.disabled) {
      resultText.textContent = '';
    }
  });
  payButton.form?.addEventListener('submit', (event) => {
    event.preventDefault();
    payOrder(() => lantern.confirmCardPayment(order.clientSecret, { payment_method: { card } }));
  });
}

if (order.savedCard) {
  savedCardButton.hidden = false;
  savedCardButton.textContent = `Pay with ${order.savedCard.label}`;
  savedCardButton.addEventListener('click', () =>
    payOrder(() => callShop('POST', '/saved-card', `&card=${order.savedCard.id}`)),
  );
}
