/**
 * Renders the API's objects as JSON. The output depends only on stored records, so a replay equals
 * the first response byte for byte.
 */
package dev.lantern.gateway.objects;
