/** Removes erased data from journals and tables, and proves that no file keeps any too long. */
package dev.lantern.store.erasure;
