package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.FieldFormat;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.KeyCipher;
import dev.lantern.acquirer.iso.wire.MacAlgorithm;
import dev.lantern.acquirer.iso.wire.MacKeys;
import dev.lantern.acquirer.iso.wire.WireFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a host authenticates messages, and how it sends a new key. */
public final class MacSettings {
  private static final int MIN_DIGIT_COUNT = 8;

  private record KeyChange(KeyCipher cipher, FieldReader key, FieldReader checkValue) {}

  private final MacAlgorithm algorithm;
  private final boolean coversNetworkMessages;
  private final @Nullable KeyChange keyChange;

  MacSettings(YamlNode section, WireFormat format) {
    section.allowKeys("algorithm", "network_messages", "key_change");
    algorithm = section.getChild("algorithm").getConstant(MacAlgorithm.class);
    coversNetworkMessages = section.getOrDefault("network_messages", YamlNode::getBoolean, true);
    keyChange =
        section.findChild("key_change") instanceof YamlNode node
            ? parseKeyChange(node, format)
            : null;
    for (int number : List.of(Long.SIZE, IsoMessage.MAX_FIELD_NUMBER)) {
      FieldFormat field = section.evaluate(() -> format.getField(number));
      section.require(
          field.prefixDigitCount() == 0
              && field.content() != FieldFormat.Content.DIGITS
              && field.getMaxValueLength() >= MIN_DIGIT_COUNT
              && field.getMaxValueLength() <= 2 * algorithm.getByteCount(),
          "field " + number + " must have a format from b4 to b" + algorithm.getByteCount());
    }
  }

  public boolean coversNetworkMessages() {
    return coversNetworkMessages;
  }

  /** Returns the keys of a new connection, or throws if the given ones do not suffice. */
  public MacKeys createKeys(byte @Nullable [] macKey, byte @Nullable [] keyEncryptionKey) {
    if ((keyChange == null) != (keyEncryptionKey == null)) {
      throw new IllegalArgumentException(
          "the dialect's mac.key_change and credentials.key_encryption_key require each other");
    }
    if (macKey == null && (keyChange == null || coversNetworkMessages)) {
      throw new IllegalArgumentException("the dialect's mac requires credentials.mac_key");
    }
    return new MacKeys(
        algorithm,
        macKey,
        keyChange == null || keyEncryptionKey == null
            ? null
            : keyChange.cipher().createDecryptor(keyEncryptionKey));
  }

  /** Adopts the key in {@code message}, and returns false if it has none. */
  public boolean tryChangeKey(IsoMessage message, MacKeys keys) {
    if (keyChange == null || keyChange.key().readValue(message).isBlank()) {
      return false;
    }
    keys.changeKey(
        keyChange.key().readValue(message).strip(),
        keyChange.checkValue().readValue(message).strip());
    return true;
  }

  private static KeyChange parseKeyChange(YamlNode node, WireFormat format) {
    node.allowKeys("cipher", "key", "check_value");
    return new KeyChange(
        node.getChild("cipher").getConstant(KeyCipher.class),
        FieldReader.parseReader(node.getChild("key"), format),
        FieldReader.parseReader(node.getChild("check_value"), format));
  }
}
