// The card field's frame. The card leaves it only in requests to its own origin.

/**
 * @typedef {{id: number, key: string, clientSecret?: string, billingDetails?: object}} Command
 * @typedef {{input: HTMLInputElement, code: string, message: string}} Problem
 * @typedef {{error?: {type: string, code?: string, message: string}}} ApiResponse
 */

const RETRY_DELAY_MS = 1_000;
const RETRY_TIMEOUT_MS = 120_000;
const CLIENT_SECRET = /^((pi|seti)_[0-9A-Z]+)_secret_\w+$/;

const [number, expiry, cvc] = document.querySelectorAll('input');
const errorText = /** @type {HTMLElement} */ (document.getElementById('error'));

/** @type {MessagePort | undefined} */
let shopPort;

/**
 * Converts full-width digits, which Japanese and Chinese keyboards type.
 *
 * @param {HTMLInputElement} input
 */
function getText(input) {
  return input.value.normalize('NFKC');
}

/** @param {HTMLInputElement} input */
function getDigits(input) {
  return getText(input).replace(/\D/g, '');
}

/** @param {string} digits */
function hasValidCheckDigit(digits) {
  const terms = [...digits].reverse().map((digit, index) => Number(digit) * (1 + (index % 2)));
  return terms.reduce((sum, term) => sum + (term > 9 ? term - 9 : term), 0) % 10 === 0;
}

/** Accepts 0130, 1/30 and 01 / 2030. */
function parseExpiry() {
  const match = /^\s*(\d\d?)\s*[/.-]?\s*(?:20)?(\d\d)\s*$/.exec(getText(expiry));
  return { exp_month: Number(match?.[1]), exp_year: 2000 + Number(match?.[2]) };
}

/** @returns {Problem[]} */
function findProblems() {
  const digits = getDigits(number);
  const { exp_month: month, exp_year: year } = parseExpiry();
  return [
    {
      isValid: digits.length >= 12 && digits.length <= 19 && hasValidCheckDigit(digits),
      input: number,
      code: 'invalid_number',
      message: 'Check the card number.',
    },
    {
      isValid: month >= 1 && month <= 12 && new Date(year, month) > new Date(),
      input: expiry,
      code: 'invalid_expiry',
      message: 'Check the expiry date.',
    },
    {
      isValid: /^\d{3,4}$/.test(getText(cvc)),
      input: cvc,
      code: 'invalid_cvc',
      message: 'Check the security code.',
    },
  ].filter((check) => !check.isValid);
}

/** @param {Problem | undefined} problem */
function showProblem(problem) {
  errorText.textContent = problem?.message ?? '';
  for (const input of [number, expiry, cvc]) {
    input.setAttribute('aria-invalid', String(input === problem?.input));
  }
}

/**
 * Formats only while the caret is at the end, so that a correction keeps its position.
 *
 * @param {HTMLInputElement} input
 * @param {(text: string) => string} formatText
 */
function watchInput(input, formatText) {
  input.addEventListener('input', (event) => {
    const { isComposing } = /** @type {InputEvent} */ (event);
    if (!isComposing && input.selectionStart === input.value.length) {
      input.value = formatText(getText(input));
    }
    showProblem(findProblems().find((it) => it.input !== input && it.input.value !== ''));
    shopPort?.postMessage({ change: { complete: findProblems().length === 0 } });
  });
  input.addEventListener('blur', () => {
    showProblem(findProblems().find((problem) => problem.input.value !== ''));
  });
  input.addEventListener('keydown', (event) => {
    if (event.key === 'Enter') {
      shopPort?.postMessage({ isSubmit: true });
    }
  });
}

/**
 * Repeats a request under one key until its outcome is final, or the timeout has passed.
 *
 * @param {string} path
 * @param {string} key the publishable key
 * @param {object} parameters
 * @returns {Promise<ApiResponse>}
 */
async function sendUntilFinal(path, key, parameters) {
  const deadline = Date.now() + RETRY_TIMEOUT_MS;
  const request = {
    method: 'POST',
    body: JSON.stringify(parameters),
    headers: {
      Authorization: `Bearer ${key}`,
      'Content-Type': 'application/json',
      // randomUUID is missing within a shop that is served without TLS.
      'Idempotency-Key': crypto.getRandomValues(new Uint32Array(4)).join('-'),
    },
  };
  /** @type {ApiResponse} */
  let result = {
    error: { type: 'api_connection_error', message: 'There is no answer yet. Try again.' },
  };
  for (let isRepeated = false; Date.now() < deadline; isRepeated = true) {
    const signal = AbortSignal.timeout(Math.max(0, deadline - Date.now()));
    const response = await fetch(path, { ...request, signal }).catch(() => undefined);
    const body = await response?.json().catch(() => undefined);
    // After a 429 for a repetition, the first request may still have charged the card.
    if (response && body && response.status < 500 && !(response.status === 429 && isRepeated)) {
      result = body;
      if (response.status !== 202 && response.status !== 408) {
        break;
      }
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
  return result;
}

/**
 * Stores the card or, with a client secret, confirms with it.
 *
 * @param {Command} command
 * @returns {Promise<ApiResponse>}
 */
async function runCommand({ key, clientSecret, billingDetails }) {
  const [problem] = findProblems();
  showProblem(problem);
  if (problem) {
    problem.input.focus();
    return { error: { type: 'validation_error', code: problem.code, message: problem.message } };
  }
  // A secret key would let the page read the card's fingerprint.
  const match = CLIENT_SECRET.exec(clientSecret ?? '');
  if (!String(key).startsWith('pk_') || (clientSecret !== undefined && !match)) {
    const message = 'The publishable key or the client secret is malformed.';
    return { error: { type: 'invalid_request_error', message } };
  }
  const method = {
    type: 'card',
    card: { number: getDigits(number), cvc: getText(cvc), ...parseExpiry() },
    billing_details: billingDetails,
  };
  if (!match) {
    return sendUntilFinal('/v1/payment_methods', key, method);
  }
  const collection = match[2] === 'pi' ? 'payment_intents' : 'setup_intents';
  const parameters = { client_secret: clientSecret, payment_method_data: method };
  return sendUntilFinal(`/v1/${collection}/${match[1]}/confirm`, key, parameters);
}

watchInput(number, (text) => text.replace(/\D/g, '').replace(/(\d{4})(?=\d)/g, '$1 '));
watchInput(expiry, (text) => text.replace(/^(\d\d)(\d)/, '$1 / $2'));
watchInput(cvc, (text) => text.replace(/\D/g, ''));

window.addEventListener('message', (event) => {
  if (event.source !== window.parent || shopPort || !event.ports[0]) {
    return;
  }
  const port = event.ports[0];
  shopPort = port;
  port.onmessage = async (/** @type {MessageEvent<Command>} */ { data: command }) => {
    port.postMessage({ id: command.id, result: await runCommand(command) });
  };
  // A hidden frame reports no size, and the page waits for a first message.
  port.postMessage({ isLoaded: true });
  new ResizeObserver(() => port.postMessage({ height: document.body.offsetHeight })).observe(
    document.body,
  );
});
