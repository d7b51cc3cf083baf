/** Values that shards and gateways share about batches: lines, totals, digests and cutoffs. */
package dev.lantern.payments.batch;
