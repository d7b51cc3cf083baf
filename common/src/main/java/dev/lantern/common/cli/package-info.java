/** The {@code --config} and {@code --dir} options, which name a command's cluster. */
package dev.lantern.common.cli;
