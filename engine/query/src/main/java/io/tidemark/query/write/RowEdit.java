package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.Formula;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.RowTest;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.codec.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of an UPDATE or DELETE: it turns rows that may match into a {@link TableChange}. */
final class RowEdit {
  private final Relation.Table table;
  private final Expr condition;
  private final QueryContext context;
  private final RowTest test;
  private final @Nullable Formula newRow;
  private final EvaluationSlices pace;
  private final StoredLayout layout;
  private final RowBuffer run;
  private final RowBuffer matches;

  // Gather the runs' results into batches.
  private final RowBuffer removed;
  private final RowBuffer added;
  private long gatheredBytes;

  private final boolean setsKey;
  private LongStream.Builder vacatedKeys = LongStream.builder();

  RowEdit(
      Statement.Write write, Relation.Table table, QueryContext context, EvaluationSlices pace) {
    List<Expr> expressions = expressionsOf(write);
    OperatorContext execution = new OperatorContext();
    execution.begin(context, context.shards().memory().unshared());
    this.table = table;
    this.context = context;
    this.condition = expressions.getFirst();
    this.test = new RowTest(execution, condition);
    this.newRow =
        write instanceof Statement.Update update
            ? new Formula(execution, wholeRow(update, table))
            : null;
    this.pace = pace;
    layout = StoredLayouts.of(table);
    Shape shape = Shape.whole(table.types());
    run = new RowBuffer(shape);
    matches = new RowBuffer(shape);
    removed = new RowBuffer(shape);
    added = new RowBuffer(shape);
    setsKey =
        write instanceof Statement.Update update
            && table.primaryKey().stream()
                .anyMatch(column ->
                    !(update.newRow().get(column) instanceof Expr.ColumnRef kept
                        && kept.index() == column));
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

  /** Returns the keys of the rows that it has deleted or given another, since the last call. */
  long[] takeVacatedKeys() {
    long[] keys = WrittenKeys.sorted(vacatedKeys.build());
    vacatedKeys = LongStream.builder();
    return keys;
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
    LocalQuery.run(table, candidates(), context, shard, rows -> apply(rows, change));
  }

  /**
   * Adds the change of those rows that match.
   *
   * @throws MeteredReader.TooLong if its time is up
   */
  void apply(Batch rows, TableChange change) {
    var _ = edit(rows, 0, change, () -> true);
    handOver(change);
  }

  /** Does the same from one row on, until the change has grown. Returns the first row left. */
  int applySome(Batch rows, int first, TableChange change) {
    long before = change.changedRows();
    int reached = edit(rows, first, change, () -> change.changedRows() == before);
    handOver(change);
    return reached;
  }

  private int edit(Batch rows, int first, TableChange change, BooleanSupplier hasRoom) {
    EvaluationSlices.Run some =
        (from, to) -> {
          Batch input = copy(rows, from, to, run);
          int count = test.select(input);
          if (count > 0) {
            matches.clear();
            matches.gather(input, test.rows(), count);
            Batch updated =
                newRow == null ? null : new Batch(newRow.evaluate(matches.batch()), count);
            gather(matches.batch(), updated, change);
          }
        };
    int reached = pace.run(first, rows.size(), hasRoom, some);
    if (reached < rows.size() && hasRoom.getAsBoolean()) {
      throw new MeteredReader.TooLong();
    }
    return reached;
  }

  /** Takes some rows, and their new versions unless they are deleted. */
  private void gather(Batch old, @Nullable Batch updated, TableChange change) {
    long bytes = variableBytes(old);
    if (updated != null) {
      Constraints.checkNotNull(table, updated);
      bytes += variableBytes(updated);
    }
    removed.addAll(old);
    if (bytes > Upload.PIECE_BYTES) {
      pace.slowDown();
      handOver(change);
    }
    if (updated != null && bytes > Upload.PIECE_BYTES) {
      // The rows may share one long value, so they are not copied all at once.
      change.added().add(updated);
    } else if (updated != null) {
      added.addAll(updated);
    }
    if (!table.primaryKey().isEmpty() && (updated == null || setsKey)) {
      noteVacatedKeys(old, updated);
    }
    gatheredBytes += bytes;
    if (gatheredBytes > Upload.PIECE_BYTES || removed.size() >= RowSource.BATCH_ROWS) {
      handOver(change);
    }
  }

  private void handOver(TableChange change) {
    change.removed().add(removed.batch());
    change.added().add(added.batch());
    removed.clear();
    added.clear();
    gatheredBytes = 0;
  }

  private void noteVacatedKeys(Batch old, @Nullable Batch updated) {
    BytesVector keys = layout.keysOf(old);
    BytesVector newKeys = updated == null ? null : layout.keysOf(updated);
    IntStream.range(0, keys.size)
        .filter(row -> newKeys == null || !Arrays.equals(keys.bytes(row), newKeys.bytes(row)))
        .forEach(row -> vacatedKeys.add(Hashing.hash(keys, row)));
  }

  private static long variableBytes(Batch rows) {
    return IntStream.range(0, rows.size()).mapToLong(row -> RowLog.variableBytes(rows, row)).sum();
  }

  private static Batch copy(Batch rows, int from, int to, RowBuffer into) {
    into.clear();
    into.addRange(rows, from, to);
    return into.batch();
  }

  /** Returns the condition, and then the new row's expressions. */
  static List<Expr> expressionsOf(Statement.Write write) {
    return switch (write) {
      case Statement.Update update ->
          Stream.concat(Stream.of(update.condition()), update.newRow().stream()).toList();
      case Statement.Delete delete -> List.of(delete.condition());
      case Statement.Insert _, Statement.Truncate _ ->
          throw new InvariantViolation("only UPDATE and DELETE edit rows");
    };
  }
}
