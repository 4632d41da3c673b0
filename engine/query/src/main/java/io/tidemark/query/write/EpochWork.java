package io.tidemark.query.write;

import io.tidemark.plan.Expr;
import io.tidemark.plan.OnConflict;
import io.tidemark.query.WriteAdmission;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a write's expressions may cost inside an epoch, while all commits wait. Decoding, planning
 * and compiling cannot be stopped, so their input is bounded. Evaluation can, also within a row.
 */
final class EpochWork {
  /** For an encoded statement with its parameters. */
  static final int MAX_BYTES = 1 << 20;

  private static final int MAX_TERMS = 5000;
  private static final int MOST_TERMS = 20_000;
  private static final Duration USUAL_TIME = Duration.ofMillis(250);
  private static final Duration LONGEST_TIME = Duration.ofSeconds(1);

  private EpochWork() {}

  static boolean isTooLong(List<Expr> expressions) {
    return Expr.exceed(expressions, MAX_TERMS);
  }

  static boolean isTooLong(OnConflict clause) {
    return isTooLong(expressionsOf(clause));
  }

  /** Is for a clause that follows rows which were sent ahead, and so has no slower form. */
  static boolean isFarTooLong(OnConflict clause) {
    return Expr.exceed(expressionsOf(clause), MOST_TERMS);
  }

  private static List<Expr> expressionsOf(OnConflict clause) {
    return Stream.concat(Stream.of(clause.condition()), clause.newRow().stream()).toList();
  }

  /**
   * Resolves a request that has a slower form.
   *
   * @throws MeteredReader.TooLong if it has to take that
   */
  static <T> T firstTry(WriteAdmission admission, Supplier<T> work) {
    return within(admission.timer(USUAL_TIME), MeteredReader.TooLong::new, work);
  }

  /**
   * Resolves the next few rows of a staged write, whose only slower form is row by row.
   *
   * @param work takes the most rows that it may evaluate at once
   */
  static <T> T inRuns(WriteAdmission admission, IntFunction<T> work) {
    try {
      return firstTry(admission, () -> work.apply(EvaluationSlices.MAX_ROWS));
    } catch (MeteredReader.TooLong _) {
      return within(admission.timer(LONGEST_TIME), EpochWork::tooCostly, () -> work.apply(1));
    }
  }

  private static SqlException tooCostly() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the expressions of ON CONFLICT take more than %d s for one row, and the write had no effect; add RETURNING, with which they may take longer, and commit any large load of the table first"
            .formatted(LONGEST_TIME.toSeconds()));
  }

  /** The limit throws by itself, since a query that meets {@link WorkLimit.Reached} goes on. */
  private static <T> T within(WorkLimit time, Supplier<RuntimeException> end, Supplier<T> work) {
    WorkLimit limit =
        () -> {
          if (time.isReached()) {
            throw end.get();
          }
          return false;
        };
    return limit.over(work);
  }
}
