package dev.lantern.cli.merchant;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The unknown CSV headings that may mean a known column: those with one of its keywords, and those
 * that differ from one of its headings by one typing error.
 *
 * @param keywords is searched in the heading's lower-case words, which single spaces separate
 * @param appliesBesideColumn a heading such as "New IBAN" counts even if the file has the column
 */
record SimilarHeadings(@Nullable Pattern keywords, boolean appliesBesideColumn) {
  static final SimilarHeadings NONE = new SimilarHeadings(null, false);

  /** Shorter headings are one letter away from unrelated words. */
  private static final int MIN_MISSPELLED_LENGTH = 4;

  private static final Pattern NON_LETTERS = Pattern.compile("[^a-z]");
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  /** For a column that decides where money goes, or how much. */
  static SimilarHeadings ofMoneyColumn(String keywords) {
    return new SimilarHeadings(Pattern.compile(keywords), true);
  }

  static SimilarHeadings ofKeywords(String keywords) {
    return new SimilarHeadings(Pattern.compile(keywords), false);
  }

  static String keepLetters(String text) {
    return NON_LETTERS.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  boolean matchesHeading(String heading, List<String> knownHeadings, boolean hasColumn) {
    if (keywords == null || (hasColumn && !appliesBesideColumn)) {
      return false;
    }
    String words = WORD_BOUNDARY.matcher(heading).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
    String letters = keepLetters(heading);
    return keywords.matcher(words).find()
        || knownHeadings.stream()
            .map(SimilarHeadings::keepLetters)
            .anyMatch(
                known -> known.length() >= MIN_MISSPELLED_LENGTH && isMisspelling(letters, known));
  }

  /** Returns whether one letter is added, missing, replaced, or swapped with its neighbor. */
  private static boolean isMisspelling(String text, String known) {
    int prefixLength = 0;
    int textEnd = text.length();
    int knownEnd = known.length();
    while (prefixLength < Math.min(textEnd, knownEnd)
        && text.charAt(prefixLength) == known.charAt(prefixLength)) {
      prefixLength++;
    }
    while (prefixLength < Math.min(textEnd, knownEnd)
        && text.charAt(textEnd - 1) == known.charAt(knownEnd - 1)) {
      textEnd--;
      knownEnd--;
    }
    String actual = text.substring(prefixLength, textEnd);
    String expected = known.substring(prefixLength, knownEnd);
    return (actual.length() <= 1 && expected.length() <= 1)
        || (actual.length() == 2 && expected.contentEquals(new StringBuilder(actual).reverse()));
  }
}
