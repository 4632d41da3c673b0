package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.query.Step;
import io.tidemark.query.window.WindowFunction;
import io.tidemark.query.window.WindowOperand;
import io.tidemark.query.window.WindowRows;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds and sorts its input, which has no weights, and adds the results of window functions. */
public final class Windower implements RowSource {
  /** Two arrays for the sort, and one for the starts of peer groups. */
  private static final int INDEX_BYTES_PER_ROW = 3 * Integer.BYTES;

  private static final int MIN_RADIX_ROWS = 2048;

  private final OperatorContext execution;
  private final RowSource input;
  private final Rel.Window plan;
  private final List<Field> order;
  private final List<Field> peers;
  private final MergeSort sort;
  private final OperatorContext.Reservation rowMemory;
  private final OperatorContext.Reservation functionMemory;
  private final RowBuffer held;
  private final RowBuffer output;
  private final Vector[] columns;
  private int[] chosen = {};
  private long functionBytes;
  private boolean reading;
  private @Nullable RadixSort radix;
  private @Nullable WindowRows rows;
  private List<WindowFunction> functions = List.of();

  public Windower(OperatorContext execution, RowSource input, Rel.Window plan) {
    this.execution = execution;
    this.input = input;
    this.plan = plan;
    List<SqlType> types = plan.input().types();
    List<Field> keys = SortKey.fields(plan.order(), types);
    order = new ArrayList<>(Field.of(types, plan.partition()));
    order.addAll(keys);
    peers = keys.subList(0, plan.peerKeys());
    sort = new MergeSort(execution, new RowOrder(order));
    rowMemory = execution.newReservation();
    functionMemory = execution.newReservation();
    held = new RowBuffer(Shape.whole(types));
    output = new RowBuffer(Shape.whole(types));
    columns = Batch.vectorsOf(plan.types());
    System.arraycopy(output.columns(), 0, columns, 0, types.size());
  }

  @Override
  public void open() {
    reading = true;
    rows = null;
    radix = null;
    held.clear();
    input.open();
  }

  @Override
  public Step next() {
    while (reading) {
      Step step = input.next();
      switch (step) {
        case Step.Wait _ -> {
          return step;
        }
        case Step.Rows(Batch batch) -> take(batch);
        case Step.Done _ -> {
          beginSort();
          reading = false;
        }
      }
    }
    if (held.size() == 0) {
      return Step.DONE;
    }
    if (rows == null) {
      if (!(radix == null ? sort.advance() : radix.advance())) {
        return OperatorContext.YIELD;
      }
      rows = start(radix == null ? sort.sorted() : radix.sorted());
      radix = null;
      functionBytes = 0;
      functionMemory.set(0);
    }
    while (!execution.shouldYield()) {
      if (rows.findPeers(BATCH_ROWS)) {
        return emit(rows);
      }
      execution.spend(BATCH_ROWS);
    }
    return OperatorContext.YIELD;
  }

  private void take(Batch batch) {
    chosen = Scratch.atLeast(chosen, batch.size());
    Arrays.setAll(chosen, row -> row);
    held.gather(batch, chosen, batch.size());
    rowMemory.set(held.sizeBytes() + (long) INDEX_BYTES_PER_ROW * held.size());
  }

  /** The faster sort takes more memory, so it is for when there is room. */
  private void beginSort() {
    long extraBytes = (long) RadixSort.BYTES_PER_ROW * held.size();
    if (held.size() >= MIN_RADIX_ROWS && functionMemory.trySet(extraBytes)) {
      radix = RadixSort.of(execution, order, held.columns(), held.size());
    }
    if (radix == null) {
      functionMemory.set(0);
      sort.begin(held.columns(), held.size());
    }
  }

  private WindowRows start(int[] positions) {
    WindowRows sorted =
        new WindowRows(
            held.columns(),
            positions,
            held.size(),
            Field.of(plan.input().types(), plan.partition()),
            peers);
    functions =
        plan.calls().stream()
            .map(call ->
                WindowFunction.of(call, sorted, expr -> operand(expr, sorted), this::charge))
            .toList();
    return sorted;
  }

  private void charge(long moreBytes) {
    functionBytes += moreBytes;
    functionMemory.set(functionBytes);
  }

  private WindowOperand operand(Expr expr, WindowRows sorted) {
    return expr instanceof Expr.ColumnRef column
        ? new WindowOperand(held.columns()[column.index()], sorted.order())
        : new WindowOperand(new Formula(execution, List.of(expr)).evaluateOnce()[0], null);
  }

  private Step emit(WindowRows sorted) {
    int first = columns.length - functions.size();
    for (int i = first; i < columns.length; i++) {
      columns[i].clear();
    }
    chosen = Scratch.atLeast(chosen, BATCH_ROWS);
    int count = 0;
    long bytes = 0;
    long heldBytes = 0;
    Batch all = held.batch();
    while (count < BATCH_ROWS && bytes < BATCH_BYTES && sorted.advance()) {
      chosen[count++] = sorted.order()[sorted.position()];
      heldBytes += output.stringBytes(all, chosen[count - 1]);
      bytes = heldBytes;
      for (int i = 0; i < functions.size(); i++) {
        functions.get(i).append(columns[first + i]);
        // One long text may be the result for every row.
        bytes += functions.get(i).resultBytes(columns[first + i]);
      }
    }
    if (count == 0) {
      return Step.DONE;
    }
    output.clear();
    output.gather(all, chosen, count);
    execution.spend((long) count * (1 + functions.size()) + bytes / Long.BYTES);
    return new Step.Rows(new Batch(columns, count));
  }
}
