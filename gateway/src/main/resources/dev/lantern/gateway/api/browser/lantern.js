// Defines Lantern(publishableKey), with which a shop's page mounts a card field and pays with it.
// The card stays in a frame of this script's origin. See docs/cards.md.
(() => {
  const scriptUrl = new URL(/** @type {HTMLScriptElement} */ (document.currentScript).src);

  class CardField {
    #channel = new MessageChannel();
    #frame = document.createElement('iframe');
    #commandCount = 0;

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
          this.#frame.closest('form')?.requestSubmit();
        } else {
          this.#resolversById.get(data.id)?.(data.result);
          this.#resolversById.delete(data.id);
        }
      };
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
      const id = this.#commandCount++;
      this.#channel.port1.postMessage({ id, ...command });
      const result = await new Promise((resolve) => this.#resolversById.set(id, resolve));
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
