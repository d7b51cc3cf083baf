/** Payout runs, which pay each merchant's available balance once (S9). */
package dev.lantern.payments.payout;
