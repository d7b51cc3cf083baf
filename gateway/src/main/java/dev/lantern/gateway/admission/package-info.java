/**
 * Overload control. Each event loop decides by itself, before a request is decoded.
 *
 * <p>Every server measures its own queue delay, and a {@link
 * dev.lantern.gateway.admission.CreditLimit} turns that into the requests that may be outstanding:
 * from a gateway loop to a shard, and from an edge loop to a gateway loop. The excess waits in a
 * {@link dev.lantern.gateway.admission.WaitQueue}, in fair order by merchant. Requests that wait at
 * a gateway lower its {@link dev.lantern.gateway.admission.EdgeCredits}, so a lasting excess is
 * refused at the edges. See journal/credits.md.
 */
package dev.lantern.gateway.admission;
