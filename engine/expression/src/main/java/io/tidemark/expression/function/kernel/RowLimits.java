package io.tidemark.expression.function.kernel;

import io.tidemark.types.Decimals;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.math.BigDecimal;

/**
 * What one function may spend on one row. A limit depends on nothing but the row's own arguments,
 * so a row that a view takes back fails exactly as it did when it came. Each grows with the size of
 * those arguments, which their source or table has paid for already.
 */
public enum RowLimits {
  /** Whoever sent a query waits for it, and can cancel it. */
  QUERY(16 << 20, 1 << 26, Decimals.MAX_INTEGER_DIGITS + Decimals.MAX_SCALE),
  /** All other views wait for a view's rows, and an epoch can have a million of them. */
  VIEW(8 << 10, 1 << 16, Decimals.MAX_CHEAP_DIGITS);

  private static final long MAX_BATCH_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, 24 << 20, 256 << 20);

  private static final long MAX_VIEW_ARRAY_BYTES = 64 << 20;

  /** Each character of a format becomes an object. */
  private static final int MAX_FORMAT_LENGTH = 1 << 18;

  private static final int RESULT_BYTES_PER_INPUT_BYTE = 8;
  private static final int STEPS_PER_INPUT_BYTE = 64;

  private final long freeBytes;
  private final long freeSteps;
  private final int maxDigits;

  RowLimits(long freeBytes, long freeSteps, int maxDigits) {
    this.freeBytes = freeBytes;
    this.freeSteps = freeSteps;
    this.maxDigits = maxDigits;
  }

  /** Fails unless a string of this length may be made from arguments of so many bytes. */
  void checkLength(long length, long inputBytes) {
    if (length > freeBytes
        && (length > QUERY.freeBytes
            || length > freeBytes + RESULT_BYTES_PER_INPUT_BYTE * inputBytes)) {
      throw exceeded("requested length too large");
    }
  }

  /** Fails if no arguments allow a string of this length. */
  public static void checkLongest(long length) {
    QUERY.checkLength(length, 0);
  }

  /** Returns a format for dates and times, unless it is too long. */
  public static String checkedFormat(String format) {
    if (format.length() > MAX_FORMAT_LENGTH) {
      throw exceeded("a format has at most %d characters".formatted(MAX_FORMAT_LENGTH));
    }
    return format;
  }

  /** Returns whether a string of this length may be made from any arguments. */
  boolean isFree(long length) {
    return length <= freeBytes;
  }

  /** Returns whether a row may make so many values of a fixed size out of nothing. */
  public boolean allowsArray(long elements) {
    return elements * Long.BYTES <= freeBytes;
  }

  /**
   * Fails if a query's arrays or documents take too much for one batch. Whether a row fails in a
   * view must not depend on its batch.
   */
  void checkBatch(long bytes) {
    if (this == QUERY && bytes > MAX_BATCH_BYTES) {
      throw exceeded(
          "the arrays or documents of one batch of rows take more than %d MB"
              .formatted(MAX_BATCH_BYTES >> 20));
    }
  }

  /** Fails if the elements that a cast has made of one array take too much. */
  public void checkArray(long bytes) {
    checkBatch(bytes);
    if (this == VIEW && bytes > MAX_VIEW_ARRAY_BYTES) {
      throw exceeded("an array takes more than %d MB".formatted(MAX_VIEW_ARRAY_BYTES >> 20));
    }
  }

  /** Works as {@link #checkBatch} does, for one array that doubles as it grows. */
  public void checkGrowing(Vector array) {
    checkBatch(2 * ObjectVector.bytesOf(array));
  }

  /** Returns how many comparisons of two bytes a search in arguments of so many bytes may take. */
  public long steps(long inputBytes) {
    return freeSteps + STEPS_PER_INPUT_BYTE * inputBytes;
  }

  /** Fails if a search through all of one string for each character of another takes too long. */
  public void checkSearches(long textBytes, long searchedBytes) {
    if (textBytes * searchedBytes / Long.BYTES > steps(textBytes + searchedBytes)) {
      throw tooManySteps();
    }
  }

  public void checkDigits(long digits) {
    if (digits > maxDigits) {
      throw this == QUERY
          ? Decimals.overflow()
          : exceeded("a view computes with numbers of at most %d digits".formatted(maxDigits));
    }
  }

  /** Returns a number, unless it has too many digits to compute with. */
  public BigDecimal checked(BigDecimal value) {
    // Counting the digits of a huge number takes long too. Each takes more than three bits.
    checkDigits(value.unscaledValue().bitLength() / 4);
    checkDigits(Math.max((long) value.precision() - value.scale(), 0) + Math.max(value.scale(), 0));
    return value;
  }

  public static SqlException tooManySteps() {
    return exceeded("the text and the pattern take too long to match");
  }

  public static SqlException exceeded(String message) {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
  }
}
