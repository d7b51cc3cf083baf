package dev.lantern.acquirer.iso.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MacKeysTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] CONTENT = {1, 2, 3};

  /** The second example of RFC 4493, and the first of RFC 4231 with a longer key of zeros. */
  @ParameterizedTest
  @CsvSource({
    "AES_CMAC, 2b7e151628aed2a6abf7158809cf4f3c, 6bc1bee22e409f96e93d7e117393172a, 070A16B46B4D4144",
    "HMAC_SHA256, 0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b0b00000000, 4869205468657265, B0344C61D8DB3853"
  })
  void computesThePublishedMac(
      MacAlgorithm algorithm, String key, String content, String expected) {
    MacKeys keys = new MacKeys(algorithm, HEX.parseHex(key), null);

    assertThat(keys.computeMac(HEX.parseHex(content), 16)).isEqualTo(expected);
  }

  /** The wrapped key is the first example of RFC 3394. */
  @Test
  void acceptsThePreviousKeyAfterAChangeAndKeepsItsKeyAfterAWrongOne() {
    MacKeys keys =
        new MacKeys(
            MacAlgorithm.AES_CMAC,
            new byte[16],
            KeyCipher.AES_KEY_WRAP.createDecryptor(
                HEX.parseHex("000102030405060708090A0B0C0D0E0F")));
    MacKeys expectedKeys =
        new MacKeys(MacAlgorithm.AES_CMAC, HEX.parseHex("00112233445566778899AABBCCDDEEFF"), null);
    String wrappedKey = "1FA68B0A8112B447AEF34BD8FB5A7B829D3E862371D2CFE5";
    String checkValue = expectedKeys.computeMac(new byte[16], 6);
    String previousMac = keys.computeMac(CONTENT, 16);

    assertThatIllegalArgumentException().isThrownBy(() -> keys.changeKey(wrappedKey, "000000"));
    assertThatIllegalArgumentException().isThrownBy(() -> keys.changeKey(wrappedKey, ""));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> keys.changeKey("00".repeat(24), checkValue));
    assertThat(keys.computeMac(CONTENT, 16)).isEqualTo(previousMac);
    keys.changeKey(wrappedKey, checkValue);

    assertThat(keys.computeMac(CONTENT, 16)).isEqualTo(expectedKeys.computeMac(CONTENT, 16));
    assertThat(keys.isValidMac(CONTENT, previousMac)).isTrue();
    assertThat(keys.isValidMac(new byte[] {1, 2, 4}, previousMac)).isFalse();
  }
}
