package io.tidemark.sql.syntax;

import java.util.regex.Pattern;

/** Recognises SQL text that no error, log or system table may repeat. */
public final class Secrets {
  /** It matches words anywhere, since a text with a mistake cannot be split into tokens. */
  private static final Pattern SIGNS =
      Pattern.compile(
          "passw|pwd|secret|sasl|ssl[_.]|jaas|private key|registry|identified|://"
              + "|\\b(create|alter)\\s+(user|role|source|sink|backup)\\b",
          Pattern.CASE_INSENSITIVE);

  private Secrets() {}

  /** Returns whether a text may hold a password or a key, even if it is not valid SQL. */
  public static boolean mayBeIn(String sql) {
    return SIGNS.matcher(sql).find();
  }

  /** Says where a mistake is: by quoting the text there, or if that is unsafe by its position. */
  static String place(String sql, int start, int end) {
    if (!mayBeIn(sql)) {
      return "at or near \"" + sql.substring(start, end) + "\"";
    }
    long line = 1 + sql.chars().limit(start).filter(c -> c == '\n').count();
    return "at line %d, column %d (the text is not shown, as it may hold a secret)"
        .formatted(line, start - sql.lastIndexOf('\n', start - 1));
  }
}
