package io.tidemark.query.operator;

import io.tidemark.dataflow.aggregate.DistinctValues;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * GROUP BY, whole or as one of two halves that pass partial results. The values of each DISTINCT
 * call are groups of their own, so that they spill as groups do, and reach the call only at the
 * end.
 */
public final class Grouper implements RowSource {
  /** The columns that pass between the halves: a key, a state, and the table that they are for. */
  public static final List<SqlType> PARTIAL_TYPES =
      List.of(SqlType.BYTEA, SqlType.BYTEA, SqlType.INTEGER);

  /** Which part of the work an operator does. */
  public enum Role {
    WHOLE,
    /** Turns rows into a partial result. */
    PARTIAL,
    /** Turns partial results into rows. */
    FINAL
  }

  private final RowSource input;
  private final Role role;
  private final List<DistinctValues> distinct;

  /** A table for the values of each DISTINCT call, and at last {@link #groups}. */
  private final List<SpoolingGroups> tables = new ArrayList<>();

  private final SpoolingGroups groups;
  private final RowBuffer partials = new RowBuffer(Shape.whole(PARTIAL_TYPES));
  private final LongVector tableNumbers = new LongVector();
  private boolean reading;
  private long addedRows;

  /** The table that is next to be emptied, or the number of tables while they fill. */
  private int emptying;

  public Grouper(OperatorContext execution, RowSource input, Rel.Aggregate plan, Role role) {
    this.input = input;
    this.role = role;
    distinct = DistinctValues.of(plan);
    distinct.forEach(values -> tables.add(new SpoolingGroups(execution, values.plan())));
    groups = new SpoolingGroups(execution, plan);
    tables.add(groups);
  }

  @Override
  public void open() {
    tables.forEach(SpoolingGroups::open);
    reading = true;
    addedRows = 0;
    emptying = tables.size();
    input.open();
  }

  @Override
  public Step next() {
    try {
      while (reading || emptying < tables.size()) {
        Step step =
            emptying == tables.size() ? read() : role == Role.PARTIAL ? takePartial() : finish();
        if (step != null) {
          return step;
        }
      }
      return Step.DONE;
    } catch (ArithmeticException _) {
      throw RowCounts.outOfRange();
    }
  }

  private @Nullable Step read() {
    Step step = input.next();
    if (step instanceof Step.Done) {
      reading = false;
      emptying = 0;
    } else if (!(step instanceof Step.Rows(Batch rows))) {
      return step;
    } else if (role == Role.FINAL) {
      merge(rows);
    } else {
      add(rows);
    }
    return null;
  }

  private void add(Batch rows) {
    addedRows += rows.size();
    long bytes = 0;
    for (int i = 0; i < tables.size(); i++) {
      SpoolingGroups table = tables.get(i);
      table.held().add(i < distinct.size() ? distinct.get(i).select(rows) : rows);
      table.spoolIfLarge();
      bytes += table.held().sizeBytes();
    }
    // A page bounds the stored bytes, but not what is computed from them.
    if (role == Role.PARTIAL && bytes > BATCH_BYTES) {
      emptying = 0;
    }
  }

  private void merge(Batch rows) {
    long[] numbers = ((LongVector) rows.column(2)).values;
    for (int from = 0, to = 1; from < rows.size(); to++) {
      if (to == rows.size() || numbers[to] != numbers[from]) {
        boolean isAll = to - from == rows.size();
        partials.clear();
        if (!isAll) {
          partials.addRange(rows, from, to);
        }
        tables.get((int) numbers[from]).merge(isAll ? rows : partials.batch());
        from = to;
      }
    }
  }

  private @Nullable Step takePartial() {
    Batch partial = tables.get(emptying).takePartial(addedRows, !reading);
    addedRows = emptying == distinct.size() ? 0 : addedRows;
    tableNumbers.reset(partial.size());
    Arrays.fill(tableNumbers.values, 0, partial.size(), emptying++);
    return partial.size() == 0 ? null : new Step.Rows(partial.with(tableNumbers));
  }

  private @Nullable Step finish() {
    Step step = tables.get(emptying).next();
    if (step instanceof Step.Done) {
      emptying++;
      return null;
    }
    if (step instanceof Step.Rows(Batch values) && emptying < distinct.size()) {
      groups.held().addDistinct(distinct.get(emptying), values);
      groups.spoolIfLarge();
      return null;
    }
    return step;
  }
}
