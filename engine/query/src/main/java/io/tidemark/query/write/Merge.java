package io.tidemark.query.write;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.expression.Condition;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.OnConflict;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs INSERT statements with ON CONFLICT over a table's stored rows, one after another, and works
 * out the one change that they amount to. It stores nothing.
 */
final class Merge {
  private static final int ABSENT = -1;

  private final Relation.Table table;
  private final UnaryOperator<BytesVector> stored;
  private final EvaluationSlices pace;
  private final long maxBytes;
  private final WriteBudget budget = new WriteBudget();
  private final StoredLayout layout;
  private final RowDecoder decoder;
  private final RowCodec codec;
  private final KeyTable keys = new KeyTable();

  /** Each row that a key has had, encoded. */
  private final BytesVector versions = new BytesVector();

  /** For each key, its stored version and its latest. */
  private int[] first = {};

  private int[] latest = {};
  private long rowCount;

  /**
   * Starts with no change.
   *
   * @param stored returns the stored values of some keys
   * @param maxBytes it takes no more rows once it holds so much
   */
  Merge(
      Relation.Table table,
      UnaryOperator<BytesVector> stored,
      EvaluationSlices pace,
      long maxBytes) {
    this.table = table;
    this.stored = stored;
    this.pace = pace;
    this.maxBytes = maxBytes;
    layout = StoredLayouts.of(table);
    decoder = layout.newDecoder(Shape.whole(table.types()).needed());
    codec = RowCodec.of(table.types());
  }

  /**
   * Applies statements' rows while it has time and room, and returns the first that it has left.
   *
   * @param firstRow how many of their rows to pass over
   * @param oneStatement whether it is an error to write a key twice
   */
  long apply(List<Proposals> statements, long firstRow, boolean oneStatement) {
    long passed = 0;
    for (Proposals proposals : statements) {
      WorkLimit.current().check();
      Clause clause = new Clause(proposals.action(), oneStatement);
      RowBuffer rows = new RowBuffer(Shape.whole(proposals.action().proposedTypes()));
      RowBuffer run = new RowBuffer(Shape.whole(proposals.action().proposedTypes()));
      for (Iterator<Supplier<Batch>> next = proposals.rows().deferred().iterator();
          next.hasNext(); ) {
        // Each statement of a client's batch has only a row or two.
        rows.addAll(next.next().get());
        if (rows.size() < Constraints.FETCHED_ROWS && next.hasNext()) {
          continue;
        }
        int reached =
            pace.run(
                Math.clamp(firstRow - passed, 0, rows.size()),
                rows.size(),
                () -> versions.used <= maxBytes,
                (from, to) -> {
                  run.clear();
                  run.addRange(rows.batch(), from, to);
                  clause.apply(run.batch());
                });
        passed += reached;
        if (reached < rows.size()) {
          return passed;
        }
        rows.clear();
      }
    }
    return passed;
  }

  /** Returns the keys that were written, also those that end as they began. */
  WrittenKeys writtenKeys() {
    return new WrittenKeys(WrittenKeys.NONE, written(true), written(false));
  }

  private long[] written(boolean wereStored) {
    return WrittenKeys.sorted(
        IntStream.range(0, keys.size())
            .filter(key -> first[key] != latest[key] && (first[key] != ABSENT) == wereStored)
            .mapToLong(key -> Hashing.hash(keys.keys(), key)));
  }

  /** Returns how many rows were inserted or updated. */
  long rowCount() {
    return rowCount;
  }

  /** Returns the change, with or without the rows that were written and end as they began. */
  TableChange change(boolean withRewritten) {
    TableChange change = new TableChange(table, budget);
    for (int from = 0; from < keys.size(); from += RowSource.BATCH_ROWS) {
      int[] changed =
          IntStream.range(from, Math.min(keys.size(), from + RowSource.BATCH_ROWS))
              .filter(key -> withRewritten ? first[key] != latest[key] : hasChanged(key))
              .toArray();
      change.removed().add(decode(Arrays.stream(changed).map(key -> first[key])));
      change.added().add(decode(Arrays.stream(changed).map(key -> latest[key])));
    }
    return change;
  }

  private boolean hasChanged(int key) {
    return first[key] != latest[key]
        && (first[key] == ABSENT
            || !Arrays.equals(versions.bytes(first[key]), versions.bytes(latest[key])));
  }

  private Batch decode(IntStream wanted) {
    int[] present = wanted.filter(version -> version != ABSENT).toArray();
    BytesVector encoded = new BytesVector();
    encoded.gather(versions, present, present.length);
    Vector[] columns = Batch.vectorsOf(table.types());
    codec.decode(encoded, columns);
    return new Batch(columns, present.length);
  }

  /** Returns the number of each row's key, and reads the stored rows of the keys that are new. */
  private int[] lookUp(Batch rows) {
    int known = keys.size();
    int[] numbers = new int[rows.size()];
    keys.intern(layout.keysOf(rows), numbers);
    first = Scratch.atLeast(first, keys.size());
    latest = Scratch.atLeast(latest, keys.size());
    BytesVector fresh = new BytesVector();
    fresh.gather(keys.keys(), IntStream.range(known, keys.size()).toArray(), keys.size() - known);
    BytesVector values = stored.apply(fresh);
    int version = add(decoder.decode(fresh, values));
    for (int i = 0; i < fresh.size; i++) {
      first[known + i] = values.isNull(i) ? ABSENT : version++;
      latest[known + i] = first[known + i];
    }
    return numbers;
  }

  /** Returns the first of the new versions. */
  private int add(Batch rows) {
    int start = versions.size;
    long bytes =
        IntStream.range(0, rows.size()).mapToLong(row -> RowLog.variableBytes(rows, row)).sum();
    budget.hold(versions.used + bytes);
    if (bytes > Upload.PIECE_BYTES) {
      pace.slowDown();
    }
    codec.encode(rows, versions);
    return start;
  }

  private static List<Expr> concat(List<Expr> some, List<Expr> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }

  /** One ON CONFLICT clause at work. */
  private final class Clause {
    private final OnConflict action;
    private final boolean oneStatement;
    private final Condition condition;
    private final Evaluator newRow;
    private final Evaluator freshRow;
    private final RowBuffer chosen;
    private final RowBuffer matches;
    private final BitSet written = new BitSet();

    /** How many columns the table had when the statement was bound. */
    private final int width;

    Clause(OnConflict action, boolean oneStatement) {
      this.action = action;
      this.oneStatement = oneStatement;
      width = action.updates() ? action.newRow().size() : action.proposedTypes().size();
      condition = Condition.strict(action.condition());
      // A stored row keeps what it has in later columns, and a new one gets what all rows got.
      List<Expr> all = Expressions.references(0, table.types());
      List<Expr> added = List.copyOf(table.addedValues());
      int later = all.size() - width;
      List<Expr> kept =
          Expressions.references(
              width + action.proposedTypes().size(), table.types().subList(width, all.size()));
      newRow = Evaluator.strict(concat(action.newRow(), kept));
      freshRow =
          Evaluator.strict(
              concat(all.subList(0, width), added.subList(added.size() - later, added.size())));
      chosen = new RowBuffer(Shape.whole(action.proposedTypes()));
      matches =
          new RowBuffer(
              Shape.whole(
                  Stream.of(
                          table.types().subList(0, width),
                          action.proposedTypes(),
                          table.types().subList(width, all.size()))
                      .flatMap(List::stream)
                      .toList()));
    }

    /** Works in runs of rows whose keys differ, since a row must see what an earlier one wrote. */
    void apply(Batch rows) {
      int[] numbers = lookUp(rows);
      BitSet inRun = new BitSet();
      for (int from = 0, to = 0; from < numbers.length; from = to) {
        for (; to < numbers.length && !inRun.get(numbers[to]); to++) {
          inRun.set(numbers[to]);
        }
        IntStream.range(from, to).forEach(row -> inRun.clear(numbers[row]));
        int[] fresh = IntStream.range(from, to).filter(r -> latest[numbers[r]] == ABSENT).toArray();
        int[] taken = IntStream.range(from, to).filter(r -> latest[numbers[r]] != ABSENT).toArray();
        if (fresh.length > 0) {
          write(
              freshRow.evaluate(pick(rows, fresh)),
              Arrays.stream(fresh).map(row -> numbers[row]).toArray());
        }
        if (action.updates() && taken.length > 0) {
          update(pick(rows, taken), Arrays.stream(taken).map(row -> numbers[row]).toArray());
        }
      }
    }

    private Batch pick(Batch rows, int[] wanted) {
      chosen.clear();
      chosen.gather(rows, wanted, wanted.length);
      return chosen.batch();
    }

    private void update(Batch proposed, int[] numbers) {
      if (oneStatement && Arrays.stream(numbers).anyMatch(written::get)) {
        throw Proposals.writtenTwice();
      }
      Batch current = decode(Arrays.stream(numbers).map(key -> latest[key]));
      Batch pairs =
          new Batch(
              Stream.of(
                      Arrays.stream(current.columns(), 0, width),
                      Arrays.stream(proposed.columns()),
                      Arrays.stream(current.columns(), width, current.columns().length))
                  .flatMap(side -> side)
                  .toArray(Vector[]::new),
              numbers.length);
      int count = condition.select(pairs);
      if (count > 0) {
        matches.clear();
        matches.gather(pairs, condition.rows(), count);
        Batch updated = newRow.evaluate(matches.batch());
        Constraints.checkNotNull(table, updated);
        write(updated, Arrays.stream(condition.rows(), 0, count).map(i -> numbers[i]).toArray());
      }
    }

    private void write(Batch rows, int[] numbers) {
      int version = add(rows);
      for (int key : numbers) {
        latest[key] = version++;
        written.set(key);
      }
      rowCount += numbers.length;
    }
  }
}
