/**
 * A shard's customers, saved cards and SetupIntents. The shard orders their changes and indexes
 * them. Their content is encrypted, so gateways decide what a request changes.
 */
package dev.lantern.payments.customer;
