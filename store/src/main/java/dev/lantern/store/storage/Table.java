package dev.lantern.store.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The column families of a shard's database. */
enum Table {
  /** The checkpoint header under key 0, and the parts of the image under keys 1 and above. */
  CHECKPOINT("default"),
  /** Block number to {@link RecordBlock}. */
  RECORDS("records"),
  /** Hash to sequence, in snapshots and format version 1. Since version 2 the family is empty. */
  INDEX("index"),
  /** The general table. */
  ENTRIES("entries");

  private final String familyName;

  Table(String familyName) {
    this.familyName = familyName;
  }

  static Table parseFamilyName(String name) {
    for (Table table : values()) {
      if (table.familyName.equals(name)) {
        return table;
      }
    }
    throw new IllegalArgumentException("table=" + name + " is unknown to this version");
  }

  String getFamilyName() {
    return familyName;
  }

  byte[] encodeFamilyName() {
    return familyName.getBytes(US_ASCII);
  }
}
