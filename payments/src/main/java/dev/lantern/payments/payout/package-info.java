/** Payout runs, which pay each merchant's available balance once (S7). */
package dev.lantern.payments.payout;
