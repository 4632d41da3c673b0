package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.expression.Evaluator;
import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryMemory;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Computes columns' defaults where no query does. */
final class Defaults {
  /** Other sessions wait for the thread meanwhile. */
  private static final Duration LONGEST_ROW = Duration.ofSeconds(1);

  private Defaults() {}

  /**
   * Returns a vector for each column, with the default's value at an epoch's time. Those of the
   * columns that are given need no time.
   */
  static List<Vector> of(Relation table, List<Integer> given, LongSupplier timeMicros, Zone zone) {
    Function<Expr, Vector> row = oneRow();
    return IntStream.range(0, table.columns().size())
        .mapToObj(column ->
            row.apply(
                at(
                    ColumnDefault.of(table, column, zone),
                    given.contains(column) ? () -> 0 : timeMicros)))
        .toList();
  }

  /** Returns what computes the values of one row, until they take too much memory or time. */
  private static Function<Expr, Vector> oneRow() {
    AtomicLong bytes = new AtomicLong();
    WorkLimit time = CostlyCursor.limit(LONGEST_ROW);
    return constant -> {
      Vector value;
      try {
        value = time.over(() -> Evaluator.valueOf(constant));
      } catch (WorkLimit.Reached _) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the defaults of one row take more than %d s to compute"
                .formatted(LONGEST_ROW.toSeconds()));
      }
      QueryMemory.DETACHED.checkFits(bytes.addAndGet(value.memoryBytes(0)));
      return value;
    };
  }

  /** Returns the statement with what a table's existing rows get in its new columns. */
  static Statement.Ddl filledIn(Statement.Ddl ddl, LongSupplier timeMicros, Zone zone) {
    if (!(ddl instanceof Statement.AddColumns(Relation.Table table, int earlierWidth))) {
      return ddl;
    }
    List<ColumnDefault> defaults = new ArrayList<>(table.defaults());
    Function<Expr, Vector> row = oneRow();
    defaults.replaceAll(each ->
        each.column() < earlierWidth
            ? each
            : new ColumnDefault(
                    each.column(),
                    each.value(),
                    literal(
                        table.types().get(each.column()),
                        row.apply(at(each.valueIn(zone), timeMicros))))
                .writtenAs(each.written()));
    for (ColumnDefault each : defaults) {
      if (each.column() >= earlierWidth
          && table.notNull().contains(each.column())
          && requireNonNull(each.earlier()).text() == null) {
        throw SqlException.unsupported("adding a NOT NULL column whose DEFAULT is null");
      }
    }
    return new Statement.AddColumns(table.withBuilding(false).withDefaults(defaults), earlierWidth);
  }

  private static Expr at(Expr value, LongSupplier timeMicros) {
    LongVector now = new LongVector();
    now.add(value.usesNow() ? timeMicros.getAsLong() : 0);
    return at(value, literal(SqlType.TIMESTAMPTZ, now));
  }

  private static Expr at(Expr expr, Expr now) {
    return expr instanceof Expr.Call call && call.function().equals("now")
        ? now
        : expr.mapChildren(child -> at(child, now));
  }

  private static Expr.Literal literal(SqlType type, Vector value) {
    return new Expr.Literal(value.isNull(0) ? null : TextFormat.format(type, value, 0), type);
  }
}
