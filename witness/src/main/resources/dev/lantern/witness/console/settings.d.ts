/** The witness generates settings.js from its configuration. */
export const SETTINGS: {
  witness: string;
  other_console_urls: Record<string, string>;
  gateways: string[];
  acquirers: string[];
  currency_exponents: Record<string, number>;
};
