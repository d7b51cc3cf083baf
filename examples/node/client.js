// The Stripe client for a Lantern cluster, from environment variables.
import Stripe from 'stripe';

const url = new URL(getVariable('LANTERN_URL'));
export const stripe = new Stripe(getVariable('LANTERN_API_KEY'), {
  host: url.hostname,
  port: url.port || 443,
  // The default of 2 gives up after a second; 16 outlasts the longest takeover.
  maxNetworkRetries: 16,
});

/**
 * @param {string} name
 * @returns {string}
 */
function getVariable(name) {
  const value = process.env[name];
  if (!value) {
    throw new Error(`The environment variable ${name} is not set`);
  }
  return value;
}
