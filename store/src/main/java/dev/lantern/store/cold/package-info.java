/** The object stores that hold evicted segments. */
@NullMarked
package dev.lantern.store.cold;

import org.jspecify.annotations.NullMarked;
