package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.query.Step;
import io.tidemark.query.window.PagedRows;
import io.tidemark.query.window.WindowFunction;
import io.tidemark.query.window.WindowOperand;
import io.tidemark.query.window.WindowRows;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds the results of window functions to rows that come sorted and without weights. It holds a few
 * whole partitions at a time, or one large one.
 */
public final class Windower implements RowSource {
  private final OperatorContext execution;
  private final RowSource input;
  private final Rel.Window plan;
  private final List<Field> peers;
  private final OperatorContext.Reservation functionMemory;
  private final PartitionRows held;
  private final WindowRows rows;
  private final RowBuffer previous;
  private final RowBuffer output;
  private final Vector[] columns;
  private final Map<Expr, Formula> constants = new HashMap<>();

  // For each row of the input's last batch, whether it differs from the one before.
  private boolean[] startsPartition = {};
  private boolean[] startsPeers = {};

  /** The input's last batch, while its rows from {@link #restFrom} on are not yet held. */
  private @Nullable Batch rest;

  private int restFrom;
  private boolean reading;
  private long functionBytes;
  private @Nullable List<WindowFunction> functions;

  public Windower(OperatorContext execution, RowSource unsorted, Rel.Window plan) {
    this.execution = execution;
    this.plan = plan;
    Shape shape = Shape.whole(plan.input().types());
    List<Field> keys = SortKey.fields(plan.order(), shape.types());
    List<Field> order = new ArrayList<>(Field.of(shape.types(), plan.partition()));
    order.addAll(keys);
    input = order.isEmpty() ? unsorted : Sorter.ofAll(execution, unsorted, order, shape);
    peers = keys.subList(0, plan.peerKeys());
    functionMemory = execution.newReservation();
    held = new PartitionRows(execution, shape, plan.calls().size());
    rows = new WindowRows(peers);
    previous = new RowBuffer(shape);
    output = new RowBuffer(shape);
    columns = Batch.vectorsOf(plan.types());
    System.arraycopy(output.columns(), 0, columns, 0, shape.types().size());
  }

  @Override
  public void open() {
    rest = null;
    previous.clear();
    beginReading();
    input.open();
  }

  @Override
  public Step next() {
    while (!execution.shouldYield()) {
      if (reading) {
        Step step = input.next();
        switch (step) {
          case Step.Wait _ -> {
            return step;
          }
          case Step.Rows(Batch batch) -> take(batch);
          case Step.Done _ -> reading = false;
        }
      } else if (rows.hasNext()) {
        functions = functions == null ? start() : functions;
        return emit(functions);
      } else if (rest != null) {
        beginReading();
        hold(rest, restFrom, rest.size());
        rest = null;
      } else {
        held.clear();
        return Step.DONE;
      }
    }
    return OperatorContext.YIELD;
  }

  private void beginReading() {
    reading = true;
    functions = null;
    functionBytes = 0;
    functionMemory.set(0);
    held.clear();
    rows.clear();
  }

  /** Holds a batch's rows, and stops before its last partition if another ends there. */
  private void take(Batch batch) {
    int size = batch.size();
    startsPartition = new boolean[size];
    plan.partition().forEach(column -> markChanges(batch, column, startsPartition));
    startsPartition[0] |= previous.size() == 0;
    startsPeers = startsPartition.clone();
    peers.forEach(key -> markChanges(batch, key.column(), startsPeers));
    previous.clear();
    previous.add(batch, size - 1, 1);
    int last = size - 1;
    while (last >= 0 && !startsPartition[last]) {
      last--;
    }
    if (last > 0 || (last == 0 && rows.hasNext())) {
      rest = batch;
      restFrom = last;
      reading = false;
    }
    hold(batch, 0, reading ? size : last);
    execution.spend(size);
  }

  private void markChanges(Batch batch, int column, boolean[] changes) {
    Vector values = batch.column(column);
    changes[0] |=
        previous.size() > 0
            && RowOrder.compareNullsLast(previous.columns()[column], 0, values, 0) != 0;
    if (values instanceof LongVector longs && !longs.hasNulls) {
      for (int row = 1; row < changes.length; row++) {
        changes[row] |= longs.values[row - 1] != longs.values[row];
      }
      return;
    }
    for (int row = 1; row < changes.length; row++) {
      changes[row] = changes[row] || RowOrder.compareNullsLast(values, row - 1, values, row) != 0;
    }
  }

  private void hold(Batch batch, int from, int to) {
    held.add(batch, from, to);
    rows.add(startsPartition, startsPeers, from, to);
  }

  private List<WindowFunction> start() {
    return plan.calls().stream()
        .map(call -> WindowFunction.of(call, rows, this::operand, this::charge))
        .toList();
  }

  private void charge(long moreBytes) {
    functionBytes += moreBytes;
    functionMemory.set(functionBytes);
  }

  private WindowOperand operand(Expr expr) {
    return expr instanceof Expr.ColumnRef column
        ? WindowOperand.ofColumn(held, column.index())
        : WindowOperand.ofConstant(
            constants.computeIfAbsent(expr, _ -> new Formula(execution, List.of(expr)))
                .evaluateOnce()[0]);
  }

  private Step emit(List<WindowFunction> calls) {
    int first = columns.length - calls.size();
    for (int i = first; i < columns.length; i++) {
      columns[i].clear();
    }
    PagedRows.Page page = held.pageAt(rows.position() + 1);
    int from = rows.position() + 1 - page.start();
    int most = output.fitting(page.rows(), i -> from + i, page.rows().size() - from);
    int count = 0;
    long bytes = 0;
    for (; count < most && bytes < BATCH_BYTES; count++) {
      rows.advance();
      bytes = 0;
      for (int i = 0; i < calls.size(); i++) {
        calls.get(i).append(columns[first + i]);
        // One long text may be the result for every row.
        bytes += calls.get(i).resultBytes(columns[first + i]);
      }
    }
    output.clear();
    output.addRange(page.rows(), from, from + count);
    execution.spend((long) count * (1 + calls.size()) + bytes / Long.BYTES);
    return new Step.Rows(new Batch(columns, count));
  }
}
