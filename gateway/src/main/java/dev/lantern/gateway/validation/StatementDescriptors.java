package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import java.text.Normalizer;
import java.util.regex.Pattern;

/** Validates and composes the text that names a payment on the cardholder's statement. */
public final class StatementDescriptors {
  public static final String DESCRIPTOR = "statement_descriptor";
  public static final String SUFFIX = "statement_descriptor_suffix";

  private static final String REQUIREMENTS =
      "a letter, only Latin characters, and none of < > \\ ' \" *";
  private static final int MAX_LENGTH = 22;
  private static final int MAX_PREFIX_LENGTH = 10;
  private static final Pattern ACCENT = Pattern.compile("\\p{M}");
  private static final Pattern FORBIDDEN_CHARACTER = Pattern.compile("[^ -~]|[<>\\\\'\"*]");
  private static final Pattern LETTER = Pattern.compile("[A-Za-z]");

  private StatementDescriptors() {}

  /**
   * Stores the descriptor parameters, if there are any, and the text for the acquirer. A suffix
   * follows the start of the descriptor or, without one, of {@code merchantName}.
   */
  public static void parseDescriptors(
      Parameters parameters, String merchantName, ObjectDetails.Builder details) {
    if (!parameters.containsKey(DESCRIPTOR) && !parameters.containsKey(SUFFIX)) {
      return;
    }
    String descriptor =
        parameters.containsKey(DESCRIPTOR)
            ? parseText(parameters, DESCRIPTOR)
            : details.getStatementDescriptor();
    String suffix =
        parameters.containsKey(SUFFIX)
            ? parseText(parameters, SUFFIX)
            : details.getStatementDescriptorSuffix();
    String text =
        convertToAscii(descriptor.isEmpty() && !suffix.isEmpty() ? merchantName : descriptor);
    if (!suffix.isEmpty()) {
      String prefix = truncateText(text, MAX_PREFIX_LENGTH);
      text = (prefix.isEmpty() ? "" : prefix + "* ") + convertToAscii(suffix);
    }
    details
        .setStatementDescriptor(descriptor)
        .setStatementDescriptorSuffix(suffix)
        .setCalculatedStatementDescriptor(truncateText(text, MAX_LENGTH));
  }

  /** Returns a merchant's own descriptor in ASCII, or throws IllegalArgumentException. */
  public static String parseMerchantDescriptor(String text) {
    if (text.length() > MAX_LENGTH || !isValidText(text)) {
      throw new IllegalArgumentException(
          "descriptor must have at most " + MAX_LENGTH + " characters, " + REQUIREMENTS);
    }
    return convertToAscii(text);
  }

  private static String parseText(Parameters parameters, String key) {
    String text = parameters.getOptionalText(key, MAX_LENGTH);
    if (text.isEmpty()) {
      return text;
    }
    if (!isValidText(text)) {
      throw parameters.createError(key, "it must have " + REQUIREMENTS);
    }
    return text;
  }

  private static boolean isValidText(String text) {
    String plainText = removeAccents(text);
    return !FORBIDDEN_CHARACTER.matcher(plainText).find() && LETTER.matcher(plainText).find();
  }

  private static String convertToAscii(String text) {
    return FORBIDDEN_CHARACTER.matcher(removeAccents(text)).replaceAll("").strip();
  }

  private static String removeAccents(String text) {
    return ACCENT.matcher(Normalizer.normalize(text, Normalizer.Form.NFD)).replaceAll("");
  }

  private static String truncateText(String text, int maxLength) {
    return text.substring(0, Math.min(text.length(), maxLength)).strip();
  }
}
