/**
 * Certificates, keys and TLS settings. {@link dev.lantern.common.security.Secrets} has the layout
 * of the secrets directory. See docs/security.md.
 */
package dev.lantern.common.security;
