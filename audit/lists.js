// Follows some merchants' lists with ending_before during a run, and compares the result with the
// complete lists and with the merchants' own responses.
import { setTimeout as sleep } from "node:timers/promises";
import {
  countApprovedKeys,
  getExchanges,
  getExpectedEventTypes,
  isCharged,
} from "./payment-checks.js";

/**
 * @typedef {import("./merchant-client.js").MerchantClient} MerchantClient
 * @typedef {import("./cluster.js").Merchant} Merchant
 * @typedef {import("./record.js").Payment} Payment
 * @typedef {{id: string, created: number, amount: number, type?: string, status?: string}} Item
 * @typedef {{merchant: string, name: string, followedIds: string[], items: Item[], errors: string[]}} List
 * @typedef {{isStopped: boolean, gapStartedAt: number}} PollingControl after a restore, the merchants
 *   discard the items from `gapStartedAt` on
 */

const FOLLOWED_MERCHANT_INDEXES = [1, 2, 8];
const POLL_INTERVAL_MS = 200;

/**
 * For each list, the description of an item, and the descriptions that a payment must cause.
 * @type {Record<string, {describe: (item: Item) => string[], expect: (payment: Payment, amount: number) => string[]}>}
 */
const LIST_CONTENTS = {
  payment_intents: {
    describe: (item) => [`${item.amount} ${item.id}`],
    expect: (payment, amount) => [
      `${amount} ${getExchanges(payment, "payment").find((e) => e.id)?.id}`,
    ],
  },
  refunds: {
    describe: (item) => (item.status === "succeeded" ? [`${item.amount}`] : []),
    expect: (payment, amount) => Array(countApprovedKeys(payment, "refund")).fill(`${amount}`),
  },
  balance_transactions: {
    describe: (item) => [`${item.amount}`],
    expect: (payment, amount) => [
      ...(isCharged(payment) ? [`${amount}`] : []),
      ...Array(countApprovedKeys(payment, "refund")).fill(`${-amount}`),
    ],
  },
  events: {
    describe: (item) => [`${item.amount} ${item.type}`],
    expect: (payment, amount) => getExpectedEventTypes(payment).map((type) => `${amount} ${type}`),
  },
};

/**
 * @param {MerchantClient} client
 * @param {Merchant} merchant
 * @param {string} name
 * @param {string} cursor
 * @returns {Promise<{items: Item[], hasMore: boolean}>}
 */
async function fetchPage(client, merchant, name, cursor) {
  const page = await client.fetchDocument({ merchant, path: `/v1/${name}?limit=100${cursor}` });
  const items = page.data.map((/** @type {any} */ { id, created, type, status, amount, data }) => {
    return { id, created, type, status, amount: amount ?? data.object.amount };
  });
  return { items, hasMore: page.has_more };
}

/**
 * Returns a complete list, newest first.
 * @param {MerchantClient} client
 * @param {Merchant} merchant
 * @param {string} name
 */
export async function fetchList(client, merchant, name) {
  /** @type {Item[]} */
  const items = [];
  for (let cursor = ""; ; cursor = `&starting_after=${items.at(-1)?.id}`) {
    const page = await fetchPage(client, merchant, name, cursor);
    items.push(...page.items);
    if (!page.hasMore) return items;
  }
}

/**
 * Polls until `control.isStopped` is set and a later poll returns nothing new.
 * @param {MerchantClient} client
 * @param {Merchant} merchant
 * @param {string} name
 * @param {PollingControl} control
 * @returns {Promise<List>}
 */
async function followList(client, merchant, name, control) {
  /** @type {Item[]} */
  let followedItems = [];
  let { gapStartedAt } = control;
  /** @type {string[]} */
  const errors = [];
  for (let isComplete = false; !isComplete;) {
    isComplete = control.isStopped;
    if (gapStartedAt !== control.gapStartedAt) {
      gapStartedAt = control.gapStartedAt;
      followedItems = followedItems.filter(({ created }) => (created + 1) * 1000 <= gapStartedAt);
    }
    try {
      const { items, hasMore } = followedItems[0]
        ? await fetchPage(client, merchant, name, `&ending_before=${followedItems[0].id}`)
        : { items: await fetchList(client, merchant, name), hasMore: false };
      followedItems.unshift(...items);
      isComplete &&= items.length === 0;
      if (!hasMore) await sleep(POLL_INTERVAL_MS);
    } catch (error) {
      if (gapStartedAt === control.gapStartedAt) errors.push(String(error));
      await sleep(POLL_INTERVAL_MS);
    }
  }
  const items = await fetchList(client, merchant, name);
  const followedIds = followedItems.map(({ id }) => id);
  return { merchant: merchant.id, name, followedIds, items, errors };
}

/**
 * @param {MerchantClient} client
 * @param {PollingControl} control
 */
export function followLists(client, control) {
  return Promise.all(
    FOLLOWED_MERCHANT_INDEXES.flatMap((index) =>
      Object.keys(LIST_CONTENTS).map((name) =>
        followList(client, client.merchants[index], name, control),
      ),
    ),
  );
}

/**
 * Returns a description of the first difference of two sequences, or nothing.
 * @param {string[]} actual
 * @param {string[]} expected
 */
function describeDifference(actual, expected) {
  for (let index = 0; index < Math.max(actual.length, expected.length); index++) {
    if (actual[index] === expected[index]) continue;
    return `${actual[index]} at index ${index} of ${actual.length}, expected ${expected[index]} of ${expected.length}`;
  }
}

/**
 * Release 0.1.0 could skip an item and had fewer event types, so neither counts before `upgradedAt`.
 * @param {List[]} lists
 * @param {Payment[]} payments
 * @param {number} upgradedAt
 */
export function findListDifferences(lists, payments, upgradedAt) {
  return lists.flatMap(({ merchant, name, followedIds, items, errors }) => {
    const oldIds = new Set(items.filter((i) => i.created * 1000 < upgradedAt).map(({ id }) => id));
    const isNew = (/** @type {string} */ id) => !oldIds.has(id);
    const listedIds = items.map(({ id }) => id);
    const polling = describeDifference(followedIds.filter(isNew), listedIds.filter(isNew));

    const ownPayments = payments.filter(({ exchanges }) => exchanges[0]?.merchant === merchant);
    const oldAmounts = new Set(
      ownPayments.flatMap(({ exchanges: [e] }) => (e.sentAt < upgradedAt ? [`${e.amount}`] : [])),
    );
    /** @param {string[]} descriptions */
    const normalize = (descriptions) =>
      // Two failed refunds of one payment have the same event types.
      name === "events"
        ? [...new Set(descriptions)].filter((text) => !oldAmounts.has(text.split(" ")[0])).sort()
        : descriptions.sort();
    const gapAmounts = new Set(
      ownPayments.flatMap((p) => (p.isInGap ? p.exchanges[0].amount : [])),
    );
    const { describe, expect } = LIST_CONTENTS[name];
    const paymentItems = items.filter(
      ({ amount, type }) => !gapAmounts.has(Math.abs(amount)) && !type?.startsWith("payout"),
    );
    const content = describeDifference(
      normalize(paymentItems.flatMap(describe)),
      normalize(ownPayments.flatMap((p) => (p.isInGap ? [] : expect(p, p.exchanges[0].amount)))),
    );
    return [
      errors[0],
      polling && `polling returned ${polling}`,
      content && `the list has ${content}`,
    ].flatMap((text) => (text ? [`${name} of ${merchant}: ${text}`] : []));
  });
}
