/** Fills the stores of a new cluster with a large synthetic ledger, for measurements at size. */
@NullMarked
package dev.lantern.cli.generator;

import org.jspecify.annotations.NullMarked;
