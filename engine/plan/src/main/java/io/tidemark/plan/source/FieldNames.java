package io.tidemark.plan.source;

/** Says which spellings of a name a Kafka source takes for the same field. */
public final class FieldNames {
  private FieldNames() {}

  /** Returns whether one field can match columns of both names. */
  public static boolean areAlike(String one, String other) {
    return withoutSeparators(one).equalsIgnoreCase(withoutSeparators(other));
  }

  /**
   * Drops each single separator between two words. Others tell names apart, as in {@code _id},
   * {@code __deleted} and {@code line_1_2}.
   */
  public static String withoutSeparators(String name) {
    StringBuilder words = new StringBuilder(name.length());
    for (int at = 0; at < name.length(); at++) {
      char each = name.charAt(at);
      boolean separates =
          (each == '_' || each == '-' || each == ' ')
              && at > 0
              && at < name.length() - 1
              && areOfWords(name.charAt(at - 1), name.charAt(at + 1));
      if (!separates) {
        words.append(each);
      }
    }
    return words.toString();
  }

  private static boolean areOfWords(char before, char after) {
    return Character.isLetterOrDigit(before)
        && Character.isLetterOrDigit(after)
        && !(Character.isDigit(before) && Character.isDigit(after));
  }
}
