/**
 * Decides which events are sent to which endpoint, and when. A gateway's {@link
 * dev.lantern.payments.webhook.WebhookService} delivers from each shard's {@link
 * dev.lantern.payments.webhook.WebhookOutbox}. See docs/webhooks.md.
 */
package dev.lantern.payments.webhook;
