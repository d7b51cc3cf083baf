// Defines Lantern(publishableKey), with which a shop's page mounts a card field and pays with it.
// The card stays in a frame of this script's origin. See docs/cards.md.
(() => {
  const scriptUrl = new URL(/** @type {HTMLScriptElement} */ (document.currentScript).src);
  const LOAD_TIMEOUT_MS = 10_000;

  /** Longer than the frame repeats a request. */
  const COMMAND_TIMEOUT_MS = 130_000;

  /**
   * @param {Promise<object>} result
   * @param {number} timeoutMs
   * @param {string} message that of the error after the timeout
   * @returns {Promise<{error?: object}>}
   */
  function limitWait(result, timeoutMs, message) {
    const error = { type: 'api_connection_error', message };
    return Promise.race([
      result,
      new Promise((resolve) => setTimeout(resolve, timeoutMs, { error })),
    ]);
  }

  class CardField {
    #channel = new MessageChannel();
    #frame = document.createElement('iframe');
    #commandCount = 0;

    /** @type {Promise<object>} */
    #firstMessage = new Promise((resolve) =>
      this.#channel.port1.addEventListener('message', () => resolve({}), { once: true }),
    );

    /** @type {Map<number, (result: any) => void>} */
    #resolversById = new Map();

    /** @type {((change: {complete: boolean}) => void)[]} */
    #changeListeners = [];

    constructor() {
      this.#frame.title = 'Card details';
      this.#frame.src = new URL('card.html', scriptUrl).href;
      this.#frame.style.cssText = 'display: block; width: 100%; height: 190px; border: 0';
      this.#frame.addEventListener(
        'load',
        () => this.#frame.contentWindow?.postMessage('', scriptUrl.origin, [this.#channel.port2]),
        { once: true },
      );
      this.#channel.port1.onmessage = ({ data }) => {
        if (data.height) {
          this.#frame.style.height = `${data.height}px`;
        } else if (data.change) {
          this.#changeListeners.forEach((listener) => listener(data.change));
        } else if (data.isSubmit) {
          this.#submitForm();
        } else {
          this.#resolversById.get(data.id)?.(data.result);
          this.#resolversById.delete(data.id);
        }
      };
    }

    /** Like Enter in an input, this does nothing while the form's default button is disabled. */
    #submitForm() {
      const form = this.#frame.closest('form');
      const controls = /** @type {HTMLButtonElement[]} */ ([...(form?.elements ?? [])]);
      if (!controls.find((control) => control.type === 'submit')?.matches(':disabled')) {
        form?.requestSubmit();
      }
    }

    /** @param {string | Element} target an element, or its selector */
    mount(target) {
      const element = typeof target === 'string' ? document.querySelector(target) : target;
      if (!element || this.#frame.isConnected) {
        throw new Error(`Cannot mount at target=${target}: it is missing, or the field is mounted`);
      }
      element.replaceChildren(this.#frame);
    }

    /**
     * @param {'change'} type
     * @param {(change: {complete: boolean}) => void} listener
     */
    on(type, listener) {
      if (type === 'change') {
        this.#changeListeners.push(listener);
      }
    }

    /**
     * @param {string} resultName the property of the result that holds a successful response
     * @param {{key: string, clientSecret?: string, billingDetails?: object}} command
     * @returns {Promise<object>}
     */
    async sendCommand(resultName, command) {
      if (!this.#frame.isConnected) {
        throw new Error('The card field is not mounted');
      }
      // A command that waited in the channel could pay after its caller had got an error.
      const loadMessage = 'The card field could not be loaded. Reload the page.';
      const loadResult = await limitWait(this.#firstMessage, LOAD_TIMEOUT_MS, loadMessage);
      if (loadResult.error) {
        return loadResult;
      }
      const id = this.#commandCount++;
      this.#channel.port1.postMessage({ id, ...command });
      const result = await limitWait(
        new Promise((resolve) => this.#resolversById.set(id, resolve)),
        COMMAND_TIMEOUT_MS,
        'There is no answer yet. Try again.',
      );
      return result.error ? result : { [resultName]: result };
    }
  }

  /** @typedef {{card: CardField, billing_details?: object}} MethodData */

  /** @param {string} key the publishable key */
  function Lantern(key) {
    /**
     * @param {string} resultName
     * @param {MethodData} method
     * @param {string} [clientSecret]
     */
    const submitCard = (resultName, { card, billing_details: billingDetails }, clientSecret) =>
      card.sendCommand(resultName, { key, clientSecret, billingDetails });
    return {
      elements: () => ({ create: () => new CardField() }),
      /** @param {MethodData} method */
      createPaymentMethod: (method) => submitCard('paymentMethod', method),
      /** @type {(clientSecret: string, data: {payment_method: MethodData}) => Promise<object>} */
      confirmCardPayment: (clientSecret, data) =>
        submitCard('paymentIntent', data.payment_method, String(clientSecret)),
      /** @type {(clientSecret: string, data: {payment_method: MethodData}) => Promise<object>} */
      confirmCardSetup: (clientSecret, data) =>
        submitCard('setupIntent', data.payment_method, String(clientSecret)),
    };
  }

  Object.assign(window, { Lantern });
})();
