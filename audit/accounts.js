// Reads a sample of merchants' balances and lists after settlement, and compares them with the responses.
import { fetchList } from "./lists.js";
import { sumDeductions } from "./money-checks.js";
import { countApprovedKeys, getExchanges, isCharged } from "./payment-checks.js";

/**
 * @typedef {import("./merchant-client.js").MerchantClient} MerchantClient
 * @typedef {{merchant: string, available: number, pending: number, listedIds?: string[]}} Account
 */

const SAMPLED_MERCHANT_COUNT = 200;
/** The merchants below this index have too many payments to list. */
const FIRST_LISTED_INDEX = 8;
const LISTED_SHARE = 0.02;

/** @param {{amount: number}[]} amounts */
const sumAmounts = (amounts) => amounts.reduce((sum, { amount }) => sum + amount, 0);

/**
 * @param {MerchantClient} client
 * @returns {Promise<Account[]>}
 */
export function readAccounts(client) {
  const listedEnd = FIRST_LISTED_INDEX + LISTED_SHARE * client.merchants.length;
  return Promise.all(
    client.merchants.slice(0, SAMPLED_MERCHANT_COUNT).map(async (merchant, index) => {
      const balance = await client.fetchDocument({ merchant, path: "/v1/balance" });
      const isListed = index >= FIRST_LISTED_INDEX && index < listedEnd;
      return {
        merchant: merchant.id,
        available: sumAmounts(balance.available),
        pending: sumAmounts(balance.pending),
        listedIds: isListed
          ? (await fetchList(client, merchant, "payment_intents")).map(({ id }) => id)
          : undefined,
      };
    }),
  );
}

/**
 * Returns a description of each account that differs from the merchant's own record.
 * @param {Account[]} accounts
 * @param {import("./record.js").Payment[]} payments
 * @param {import("./money-checks.js").Finances[]} finances empty in a run without fees and payouts
 */
export function findAccountDifferences(accounts, payments, finances = []) {
  const expectedAccounts = new Map(
    accounts.map(({ merchant }) => [merchant, { balance: 0, ids: /** @type {string[]} */ ([]) }]),
  );
  for (const payment of payments) {
    const response = getExchanges(payment, "payment").find((exchange) => exchange.id);
    const expected = response && expectedAccounts.get(response.merchant);
    if (!expected) continue;
    expected.ids.push(...(payment.isInGap ? payment.rows : [response]).map(({ id }) => `${id}`));
    const chargeCount = Number(isCharged(payment)) - countApprovedKeys(payment, "refund");
    expected.balance += chargeCount * response.amount;
  }
  for (const merchantFinances of finances) {
    const expected = expectedAccounts.get(merchantFinances.merchant);
    if (expected) expected.balance -= sumDeductions(merchantFinances);
  }
  return accounts.flatMap(({ merchant, available, pending, listedIds }) => {
    const { balance, ids } = expectedAccounts.get(merchant) ?? { balance: 0, ids: [] };
    if (available !== balance || pending !== 0) {
      return `${merchant} has ${available} available and ${pending} pending, expected ${balance} and 0`;
    }
    if (listedIds && [...listedIds].sort().join() !== ids.sort().join()) {
      return `${merchant} lists ${listedIds.length} ids that differ from its ${ids.length} payments`;
    }
    return [];
  });
}
