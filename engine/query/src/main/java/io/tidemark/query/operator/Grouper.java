package io.tidemark.query.operator;

import io.tidemark.dataflow.aggregate.Aggregation;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** GROUP BY, whole or as one of two halves that pass partial results in a column of bytes. */
public final class Grouper implements RowSource {
  /** The columns that pass between the halves. */
  public static final List<SqlType> PARTIAL_TYPES = List.of(SqlType.BYTEA);

  private static final long MIN_UNMEASURED_BYTES = 1 << 20;
  private static final long BYTES_PER_GROUP_COLUMN = 24;

  /** How much larger a set of values is in memory than encoded. */
  private static final int SET_EXPANSION = 8;

  /** Each item that array_agg or its like collects is an object of its own. */
  private static final int BYTES_PER_LIST_ITEM = 24;

  /** Which part of the work an operator does. */
  public enum Role {
    WHOLE,
    /** Turns rows into a partial result. */
    PARTIAL,
    /** Turns partial results into rows. */
    FINAL
  }

  private final OperatorContext execution;
  private final RowSource input;
  private final Rel.Aggregate plan;
  private final Role role;
  private final List<AggregateCall> lists;
  private final boolean hasSets;
  private final OperatorContext.Reservation memory;
  private final RowBuffer output;
  private Aggregation groups;
  private boolean hasGroups;
  private long listItems;
  private long encodedBytes;
  private long unmeasuredBytes;
  private @Nullable Batch result;
  private int emitted;

  public Grouper(OperatorContext execution, RowSource input, Rel.Aggregate plan, Role role) {
    this.execution = execution;
    this.input = input;
    this.plan = plan;
    this.role = role;
    this.lists =
        plan.calls().stream()
            .filter(call -> call.function() == AggregateCall.Function.COLLECT)
            .toList();
    this.hasSets =
        plan.calls().stream().anyMatch(AggregateCall::distinct)
            || (!lists.isEmpty() && role == Role.FINAL);
    this.memory = execution.newReservation();
    this.output = new RowBuffer(Shape.whole(role == Role.PARTIAL ? PARTIAL_TYPES : plan.types()));
    this.groups = new Aggregation(plan);
  }

  @Override
  public void open() {
    if (hasGroups) {
      groups = new Aggregation(plan);
    }
    hasGroups = true;
    listItems = 0;
    encodedBytes = 0;
    unmeasuredBytes = 0;
    result = null;
    emitted = 0;
    input.open();
  }

  @Override
  public Step next() {
    while (result == null) {
      Step step = input.next();
      switch (step) {
        case Step.Wait _ -> {
          return step;
        }
        case Step.Rows(Batch rows) -> add(rows);
        case Step.Done _ -> result = finish();
      }
    }
    int count = Math.min(BATCH_ROWS, result.size() - emitted);
    if (count == 0) {
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    output.clear();
    output.addRange(result, emitted, emitted + count);
    emitted += count;
    execution.spend(count);
    return new Step.Rows(output.batch());
  }

  private void add(Batch rows) {
    if (role == Role.FINAL) {
      for (int row = 0; row < rows.size(); row++) {
        groups.merge(((BytesVector) rows.column(0)).bytes(row));
      }
    } else {
      groups.add(rows);
    }
    // A page bounds the number of groups, but not the length of the values that it computes.
    if (role != Role.PARTIAL || !lists.isEmpty()) {
      account(rows);
    }
  }

  /**
   * Texts, lists and DISTINCT sets have no fixed size, so they are measured whenever they may have
   * doubled, or passed the limit.
   */
  private void account(Batch rows) {
    for (AggregateCall list : lists) {
      listItems += role == Role.FINAL ? rows.size() : keptRows(list, rows);
    }
    unmeasuredBytes += rows.size();
    for (Vector column : rows.columns()) {
      unmeasuredBytes += column instanceof BytesVector strings ? strings.used : column.size;
    }
    int expansion = hasSets ? SET_EXPANSION : 2;
    long roomBytes = execution.memory().queryLimitBytes() / expansion - encodedBytes;
    if (unmeasuredBytes > Math.max(MIN_UNMEASURED_BYTES, Math.min(encodedBytes, roomBytes))) {
      byte[] encoded = groups.takePartial();
      groups.merge(encoded);
      encodedBytes = encoded.length;
      unmeasuredBytes = 0;
    }
    memory.set(
        groups.groupCount() * BYTES_PER_GROUP_COLUMN * (2 + plan.calls().size())
            + listItems * BYTES_PER_LIST_ITEM
            + encodedBytes * expansion);
  }

  private static int keptRows(AggregateCall call, Batch rows) {
    if (call.filter() == AggregateCall.NONE) {
      return rows.size();
    }
    LongVector filter = (LongVector) rows.column(call.filter());
    int kept = 0;
    for (int row = 0; row < rows.size(); row++) {
      kept += filter.isNull(row) ? 0 : (int) filter.values[row];
    }
    return kept;
  }

  private Batch finish() {
    Batch rows;
    if (role == Role.PARTIAL) {
      BytesVector partial = new BytesVector();
      partial.add(groups.takePartial());
      rows = new Batch(new Vector[] {partial}, 1);
    } else {
      rows = groups.finish();
    }
    hasGroups = false;
    return rows;
  }
}
