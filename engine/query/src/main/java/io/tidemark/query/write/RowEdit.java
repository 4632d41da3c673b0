package io.tidemark.query.write;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.Formula;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.RowTest;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of an UPDATE or DELETE: it turns rows that may match into a {@link TableChange}. */
final class RowEdit {
  private final Relation.Table table;
  private final Expr condition;
  private final QueryContext context;
  private final RowTest test;
  private final @Nullable Formula newRow;
  private final RowBuffer matches;

  RowEdit(Statement.Write write, Relation.Table table, QueryContext context) {
    List<Expr> expressions = expressionsOf(write);
    OperatorContext execution = new OperatorContext(QueryMemory.OF_PROCESS);
    execution.begin(context);
    this.table = table;
    this.context = context;
    this.condition = expressions.getFirst();
    this.test = new RowTest(execution, condition);
    this.newRow =
        write instanceof Statement.Update update
            ? new Formula(execution, wholeRow(update, table))
            : null;
    this.matches = new RowBuffer(Shape.whole(table.types()));
  }

  /** Columns that were added after the statement was bound stay as they are. */
  private static List<Expr> wholeRow(Statement.Update update, Relation.Table table) {
    List<Expr> row = new ArrayList<>(update.newRow());
    while (row.size() < table.columns().size()) {
      row.add(new Expr.ColumnRef(row.size(), table.columns().get(row.size()).type()));
    }
    return row;
  }

  static List<Expr.Parameter> parametersOf(Statement.Write write) {
    return Expressions.parameters(expressionsOf(write).stream());
  }

  Relation.Table table() {
    return table;
  }

  /** Returns the plan of the rows that match. */
  Rel matching() {
    return new Rel.Filter(WriteCandidates.all(table), condition);
  }

  /** Returns a plan that has all rows that match, and that cannot fail on any row. */
  Rel candidates() {
    return WriteCandidates.byKey(table, condition);
  }

  /** Adds the change of the matching rows of a shard that is at hand. */
  void applyTo(ShardReader shard, TableChange change) {
    LocalQuery.run(table, matching(), context, shard, rows -> apply(rows, change));
  }

  /** Adds the change of those rows that match. */
  void apply(Batch rows, TableChange change) {
    int count = test.select(rows);
    matches.clear();
    matches.gather(rows, test.rows(), count);
    change.removed().add(matches.batch());
    if (newRow != null && count > 0) {
      Batch updated = new Batch(newRow.evaluate(matches.batch()), count);
      Constraints.checkNotNull(table, updated);
      change.added().add(updated);
    }
  }

  /**
   * Returns the change that a scan of an earlier epoch has found, with the statement run again on
   * the rows that others have updated since. So no update is lost.
   *
   * @throws SqlException if a row is gone, since it may live on under another key
   */
  TableChange bringUpToDate(TableChange scanned, ShardReader shard) {
    Constraints constraints = new Constraints(table);
    if (table.primaryKey().isEmpty()) {
      constraints.checkUnchanged(scanned.removed(), shard);
      return scanned;
    }
    TableChange change = new TableChange(table, new WriteBudget());
    List<Supplier<Batch>> removed = scanned.removed().deferred();
    for (int batch = 0; batch < removed.size(); batch++) {
      Batch seen = removed.get(batch).get();
      Batch current = constraints.currentVersions(seen, shard);
      if (!constraints.areEqual(seen, current)) {
        apply(current, change);
        continue;
      }
      change.removed().addBatch(scanned.removed(), batch, seen.size());
      if (newRow != null) {
        change.added().addBatch(scanned.added(), batch, seen.size());
      }
    }
    return change;
  }

  /** Returns the condition, and then the new row's expressions. */
  private static List<Expr> expressionsOf(Statement.Write write) {
    return switch (write) {
      case Statement.Update update ->
          Stream.concat(Stream.of(update.condition()), update.newRow().stream()).toList();
      case Statement.Delete delete -> List.of(delete.condition());
      case Statement.Insert _, Statement.Truncate _ ->
          throw new InvariantViolation("only UPDATE and DELETE edit rows");
    };
  }
}
