/** The units and limits of each currency, in {@link dev.lantern.common.money.Currencies}. */
package dev.lantern.common.money;
