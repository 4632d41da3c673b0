package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.WireType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A prepared statement, and the columns and types that its client has been promised.
 *
 * @param columns null if it returns no rows
 */
public record Prepared(SqlText text, List<SqlType> parameterTypes, @Nullable List<Column> columns) {
  /** Drivers know this message, and prepare the statement again when they get it. */
  private static final String RESULT_CHANGED = "cached plan must not change result type";

  /** Returns what a client is promised for a text of one statement. */
  public static Prepared of(SqlText text, Plan plan) {
    return new Prepared(
        text, text.constants() == null ? plan.parameterTypes() : List.of(), plan.columns());
  }

  /** Refuses a plan whose rows the client would misread, by their types or by their names. */
  public void checkResultOf(Plan plan) {
    List<Column> now = plan.columns();
    if (!Objects.equals(columns, now) && !described(columns).equals(described(now))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, RESULT_CHANGED, SqlException.Origin.REVALIDATION);
    }
  }

  private static List<Map.Entry<String, Integer>> described(@Nullable List<Column> columns) {
    return columns == null
        ? List.of()
        : columns.stream()
            .map(column -> Map.entry(column.name(), WireType.oidOf(column.type())))
            .toList();
  }
}
