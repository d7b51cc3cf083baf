/** {@code lantern payout}: fee plans, runs and their files, and the reports for finance. */
package dev.lantern.cli.payout;
