/**
 * The commands that generate load, run benchmarks and verify a history. Start with {@link
 * dev.lantern.cli.load.LoadCommand}, and see docs/benchmarks.md.
 */
package dev.lantern.cli.load;
