package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Takes the text out of the errors of a statement that touches rows which its user may not read. An
 * error quotes the values that caused it, so it keeps its text only if its kind is known not to.
 */
public enum Masking {
  /** A query of stored rows that the user may read. Only their upkeep has seen others. */
  BEHIND_STORED_VIEW(""),
  /** A query that reads the hidden rows itself. */
  BEHIND_PLAIN_VIEW("53", "55P03", "58"),
  /**
   * DDL, whose backfills read them, and whose refusals quote why views and sources have stopped.
   */
  OF_DEFINITION("0A", "2B", "3F", "42", "55006", "55P03"),
  /** An UPDATE, whose duplicate key is quoted with the columns that it has not set. */
  OF_UPDATE(""),
  /** A wait for a source's position. */
  OF_WAIT("0A", "22", "42");

  /** The codes and classes that tell of the session or the cluster, whatever the statement. */
  private static final List<String> OF_NO_ROW =
      List.of("08", "25", "28", "40", "42501", "57", "72");

  /** How the codes begin whose errors quote no hidden row. */
  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> harmless;

  Masking(String... harmless) {
    this.harmless = List.of(harmless);
  }

  public static Masking of(Plan plan) {
    return switch (plan.statement()) {
      case Statement.Update _ -> OF_UPDATE;
      case Statement.Ddl _ -> OF_DEFINITION;
      default ->
          plan.needs().own().stream()
                  .anyMatch(need -> need.relation() instanceof Relation.PlainView)
              ? BEHIND_PLAIN_VIEW
              : BEHIND_STORED_VIEW;
    };
  }

  /** Returns what the user may see of an error. */
  public SqlException apply(SqlException error) {
    SqlState state = error.state();
    if (this == OF_UPDATE && state == SqlState.UNIQUE_VIOLATION) {
      return new SqlException(state, "duplicate key value violates unique constraint");
    }
    boolean isHarmless =
        error.origin() != SqlException.Origin.VIEW
            && Stream.concat(OF_NO_ROW.stream(), harmless.stream())
                .anyMatch(state.code()::startsWith);
    return isHarmless
        ? error
        : new SqlException(
            state,
            state.name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + (this == OF_WAIT
                    ? " while waiting for a source; only those who may read it see the details"
                    : " while reading a view; only those who may read its inputs see the details"));
  }
}
