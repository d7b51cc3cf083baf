package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.wire.WireFormat;

/** The format and the field numbers of the simulators' ISO 8583 messages. */
final class IsoFields {
  static final WireFormat FORMAT = DialectFile.SIMULATOR.format();

  static final int CARD_NUMBER = 2;
  static final int PROCESSING_CODE = 3;
  static final int AMOUNT = 4;
  static final int TRANSMISSION_TIME = 7;
  static final int STAN = 11;
  static final int CONDITION_CODE = 25;
  static final int RETRIEVAL_REFERENCE = 37;
  static final int APPROVAL_CODE = 38;
  static final int RESPONSE_CODE = 39;
  static final int TERMINAL_ID = 41;
  static final int CARD_CHECKS = 44;
  static final int CVC = 48;
  static final int CURRENCY = 49;
  static final int ECHO_DATA = 59;
  static final int NETWORK_TRANSACTION_ID = 61;
  static final int TRANSACTION_ID = 62;
  static final int NETWORK_DATA = 63;
  static final int NETWORK_CODE = 70;
  static final int ORIGINAL_DATA = 90;
  static final int REPLACEMENT_AMOUNTS = 95;
  static final int ADDRESS_LINE = 120;
  static final int POSTAL_CODE = 121;
  static final int STORED_CREDENTIAL = 122;
  static final int AUTHENTICATION = 123;
  static final int DOCUMENT = 127;

  private IsoFields() {}
}
