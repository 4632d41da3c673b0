package io.tidemark.query.operator;

import io.tidemark.dataflow.aggregate.Aggregation;
import io.tidemark.plan.Rel;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** GROUP BY, whole or as one of two halves that pass partial results in a column of bytes. */
public final class Grouper implements RowSource {
  /** The columns that pass between the halves. */
  public static final List<SqlType> PARTIAL_TYPES = List.of(SqlType.BYTEA);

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
  private final OperatorContext.Reservation memory;
  private final RowBuffer output;
  private Aggregation groups;
  private boolean hasGroups;
  private @Nullable Batch result;
  private int emitted;

  public Grouper(OperatorContext execution, RowSource input, Rel.Aggregate plan, Role role) {
    this.execution = execution;
    this.input = input;
    this.plan = plan;
    this.role = role;
    this.memory = execution.newReservation();
    this.output = new RowBuffer(Shape.whole(role == Role.PARTIAL ? PARTIAL_TYPES : plan.types()));
    this.groups = new Aggregation(plan, memory::set);
  }

  @Override
  public void open() {
    if (hasGroups) {
      groups = new Aggregation(plan, memory::set);
    }
    hasGroups = true;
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
        case Step.Rows(Batch rows) -> {
          add(rows);
          // A page bounds the stored bytes, but not what is computed from them.
          if (role == Role.PARTIAL && groups.sizeBytes() > BATCH_BYTES) {
            return new Step.Rows(takeRows());
          }
        }
        case Step.Done _ -> {
          result = takeRows();
          hasGroups = false;
        }
      }
    }
    if (emitted == result.size()) {
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    int first = emitted;
    emitted += output.fitting(result, i -> first + i, result.size() - first);
    execution.spend(emitted - first);
    if (emitted - first == result.size()) {
      return new Step.Rows(result);
    }
    output.clear();
    output.addRange(result, first, emitted);
    return new Step.Rows(output.batch());
  }

  private void add(Batch rows) {
    try {
      if (role == Role.FINAL) {
        for (int row = 0; row < rows.size(); row++) {
          groups.merge(((BytesVector) rows.column(0)).bytes(row));
        }
      } else {
        groups.add(rows);
      }
    } catch (ArithmeticException _) {
      throw RowCounts.outOfRange();
    }
  }

  /** Takes the groups out as rows, which from then on are all that is kept. */
  private Batch takeRows() {
    long groupBytes = groups.sizeBytes();
    Batch rows =
        role == Role.PARTIAL ? new Batch(new Vector[] {groups.takePartial()}, 1) : groups.finish();
    if (groupBytes > BATCH_BYTES) {
      groups = new Aggregation(plan, memory::set);
      memory.set(Math.min(groupBytes, output.sizeBytes(rows.columns(), rows.size())));
    }
    return rows;
  }
}
