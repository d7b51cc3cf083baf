/**
 * The commands that run a sandbox: {@link dev.lantern.cli.dev.DevCommand} and {@link
 * dev.lantern.cli.dev.DemoCommand}. See docs/sandbox.md.
 */
package dev.lantern.cli.dev;
