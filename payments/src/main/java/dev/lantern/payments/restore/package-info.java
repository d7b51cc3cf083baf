/**
 * What a shard does about a history that it has lost (S5): adoptions, and the operations that wait.
 */
package dev.lantern.payments.restore;
