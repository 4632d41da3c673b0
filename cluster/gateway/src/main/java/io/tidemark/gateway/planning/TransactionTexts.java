package io.tidemark.gateway.planning;

import java.util.regex.Pattern;

/**
 * Knows the texts that begin or end a block before they are parsed. Drivers count on those to
 * succeed: pgjdbc sends a block's first statement right behind its BEGIN.
 */
public final class TransactionTexts {
  /** It passes over comments, and over the end of an earlier block. */
  private static final Pattern BEGINNING =
      Pattern.compile(
          "(?is)(?>[\\s;]+|--[^\\r\\n]*|/\\*.*?\\*/|(?:COMMIT|END|ROLLBACK|ABORT|WORK|TRANSACTION)\\b){0,100}+(?:BEGIN|START)\\b");

  private static final Pattern LONE_CONTROL =
      Pattern.compile(
          "(?i)\\s{0,20}(BEGIN|START|COMMIT|END|ROLLBACK|ABORT)[a-z,\\s]{0,100};?\\s{0,20}");

  private TransactionTexts() {}

  public static boolean beginsBlock(String sql) {
    return BEGINNING.matcher(sql).lookingAt();
  }

  /** Returns whether a text is just one such statement, and so too short to wait for a planner. */
  static boolean isLoneControl(String sql) {
    return LONE_CONTROL.matcher(sql).matches();
  }
}
