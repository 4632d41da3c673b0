package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input. If only the leading rows matter, it holds about twice that many and drops the
 * rest as they come.
 */
public final class Sorter implements RowSource {
  private static final int SLACK_ROWS = 64;
  private static final long SLACK_BYTES = 1 << 20;

  private enum State {
    READING,
    TRIMMING,
    SORTING,
    EMITTING
  }

  private final OperatorContext execution;
  private final RowSource input;
  private final RowOrder order;
  private final @Nullable Field leading;
  private final Supplier<RowWindow> window;
  private final MergeSort sort;
  private final OperatorContext.Reservation memory;
  private RowBuffer held;
  private RowBuffer spare;
  private int[] chosen = new int[0];
  private State state = State.READING;
  private int keep;

  /** Whether the first {@link #keep} held rows are sorted, so that the last of them is a bar. */
  private boolean trimmed;

  private int emitted;

  /**
   * Makes a sorter that yields the rows up to the window's end, counting each weighted row once.
   */
  public Sorter(
      OperatorContext execution,
      RowSource input,
      List<Field> order,
      Supplier<RowWindow> window,
      Shape shape) {
    this.execution = execution;
    this.input = input;
    this.order = new RowOrder(order);
    this.leading = order.isEmpty() ? null : order.getFirst();
    this.window = window;
    this.sort = new MergeSort(execution, this.order);
    this.memory = execution.newReservation();
    this.held = new RowBuffer(shape);
    this.spare = new RowBuffer(shape);
  }

  @Override
  public void open() {
    keep = Math.clamp(window.get().end(), 1, Integer.MAX_VALUE);
    state = State.READING;
    trimmed = false;
    emitted = 0;
    held.clear();
    input.open();
  }

  @Override
  public Step next() {
    while (state != State.EMITTING) {
      if (state == State.READING) {
        Step step = input.next();
        switch (step) {
          case Step.Wait _ -> {
            return step;
          }
          case Step.Rows(Batch rows) -> take(rows);
          case Step.Done _ -> beginSort(State.SORTING);
        }
      } else if (!sort.advance()) {
        return OperatorContext.YIELD;
      } else if (state == State.TRIMMING) {
        trim();
      } else {
        state = State.EMITTING;
      }
    }
    return emit();
  }

  private void take(Batch rows) {
    chosen = Scratch.atLeast(chosen, rows.size());
    int candidates = preselect(rows);
    int count = 0;
    for (int i = 0; i < candidates; i++) {
      int row = chosen[i];
      if (!trimmed || order.compare(rows.columns(), row, held.columns(), keep - 1) < 0) {
        chosen[count++] = row;
      }
    }
    held.gather(rows, chosen, count);
    memory.set(held.sizeBytes());
    if (held.size() > 2L * keep + (held.sizeBytes() > SLACK_BYTES ? 0 : SLACK_ROWS)) {
      beginSort(State.TRIMMING);
    }
  }

  /** Puts into {@link #chosen} the rows that their leading key does not rule out at a glance. */
  private int preselect(Batch rows) {
    if (!trimmed
        || leading == null
        || !(held.columns()[leading.column()] instanceof LongVector bar)
        || bar.nulls[keep - 1]) {
      Arrays.setAll(chosen, row -> row);
      return rows.size();
    }
    LongVector keys = (LongVector) rows.column(leading.column());
    long least = leading.descending() ? bar.values[keep - 1] : Long.MIN_VALUE;
    long most = leading.descending() ? Long.MAX_VALUE : bar.values[keep - 1];
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      if (keys.nulls[row] || (keys.values[row] >= least && keys.values[row] <= most)) {
        chosen[count++] = row;
      }
    }
    return count;
  }

  private void beginSort(State next) {
    sort.begin(held.columns(), held.size());
    state = next;
  }

  private void trim() {
    RowBuffer all = held;
    held = spare;
    spare = all;
    held.clear();
    held.gather(all.batch(), sort.sorted(), keep);
    trimmed = true;
    state = State.READING;
  }

  private Step emit() {
    int[] sorted = sort.sorted();
    int count =
        spare.fitting(
            held.batch(), i -> sorted[emitted + i], Math.min(keep, held.size()) - emitted);
    if (count == 0) {
      return Step.DONE;
    }
    if (execution.shouldYield()) {
      return OperatorContext.YIELD;
    }
    chosen = Scratch.atLeast(chosen, count);
    System.arraycopy(sorted, emitted, chosen, 0, count);
    spare.clear();
    spare.gather(held.batch(), chosen, count);
    emitted += count;
    execution.spend(count);
    return new Step.Rows(spare.batch());
  }
}
