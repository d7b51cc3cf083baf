/** The replicated state that says which card numbers and personal data a shard has erased. */
package dev.lantern.payments.erasure;
