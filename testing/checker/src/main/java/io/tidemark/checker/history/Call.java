package io.tidemark.checker.history;

/**
 * One request and its outcome. Times are Unix microseconds, here and throughout a history.
 *
 * @param code the SQLSTATE, or empty for success
 */
public record Call(int gateway, long start, long end, String code, String message) {
  public static final String NOT_CONNECTED = "08001";
  public static final String NO_SUCH_TABLE = "42P01";
  public static final String NO_RIGHT = "42501";
  public static final String NOT_PINNED = "72000";
  public static final String SHUT_DOWN = "57P01";

  /** Recorded in place of a SQLSTATE when an answer has an impossible shape. */
  public static final String MALFORMED = "malformed";

  public long duration() {
    return end - start;
  }

  public boolean succeeded() {
    return code.isEmpty();
  }

  public boolean failedWith(String sqlState) {
    return code.equals(sqlState);
  }

  /** The connection could not be made, broke, or timed out. */
  public boolean lostConnection() {
    return code.startsWith("08");
  }

  public boolean outcomeUnknown() {
    return failedWith("40003") || (lostConnection() && !failedWith(NOT_CONNECTED));
  }

  public boolean mayHaveHappened() {
    return succeeded() || outcomeUnknown();
  }
}
