/** The admin routes of fee plans, bank accounts, payouts, statements and the trial balance. */
package dev.lantern.gateway.admin.payouts;
