/**
 * The {@code lantern} command: the node roles and the operator commands. {@link
 * dev.lantern.cli.Main} lists every subcommand.
 */
package dev.lantern.cli;
