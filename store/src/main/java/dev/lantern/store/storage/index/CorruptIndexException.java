package dev.lantern.store.storage.index;

import java.io.IOException;

/** A file of the key index is damaged or missing, as opposed to a fault such as a full disk. */
public final class CorruptIndexException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptIndexException(String message) {
    super(message);
  }
}
