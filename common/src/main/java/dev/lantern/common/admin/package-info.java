/**
 * The admin port of every node. {@link dev.lantern.common.admin.AdminServer} serves it, and {@link
 * dev.lantern.common.admin.AdminClient} calls the first node that can answer.
 */
package dev.lantern.common.admin;
