package dev.lantern.store.storage.index;

import java.io.IOException;

/** A file is damaged, unreadable or missing, as opposed to a fault such as a full disk. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String message) {
    super(message);
  }

  public CorruptFileException(String message, Exception cause) {
    super(message, cause);
  }
}
