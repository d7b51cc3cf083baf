// The browser's part of shop.js.
const { Lantern } = /** @type {any} */ (window);
const [payButton, savedCardButton] = document.querySelectorAll('button');
const resultText = /** @type {HTMLElement} */ (document.getElementById('result'));

/**
 * @param {string} method
 * @param {string} path
 */
async function callShop(method, path) {
  return (await fetch(path, { method })).json();
}

const order = await callShop('POST', '/orders');
const lantern = Lantern(order.publishableKey);
const card = lantern.elements().create('card');
card.mount('#card');

/** @param {() => Promise<{error?: {message: string}}>} confirmPayment */
async function payOrder(confirmPayment) {
  payButton.disabled = savedCardButton.disabled = true;
  resultText.textContent = 'Paying…';
  const { error } = await confirmPayment();
  let status = 'processing';
  for (let delayMs = 0; status === 'processing'; delayMs = 1_000) {
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    ({ status } = await callShop('GET', `/status?order=${order.orderId}`));
  }
  const isPaid = status === 'succeeded';
  resultText.textContent = isPaid ? 'Paid. Thank you.' : `Not paid. ${error?.message ?? ''}`;
  payButton.disabled = savedCardButton.disabled = isPaid;
}

payButton.disabled = false;
payButton.form?.addEventListener('submit', (event) => {
  event.preventDefault();
  payOrder(() => lantern.confirmCardPayment(order.clientSecret, { payment_method: { card } }));
});

savedCardButton.hidden = !order.savedCard;
savedCardButton.textContent = `Pay with ${order.savedCard}`;
savedCardButton.addEventListener('click', () =>
  payOrder(() => callShop('POST', `/saved-card?order=${order.orderId}`)),
);
