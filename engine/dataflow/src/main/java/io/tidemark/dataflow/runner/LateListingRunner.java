package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes each of a source's late events over the oldest that is listed. */
public final class LateListingRunner implements NodeRunner {
  private final OperatorNode.LateListing node;
  private final CountedRows events;
  private final RowFormat format;

  public LateListingRunner(OperatorNode.LateListing node) {
    this.node = node;
    events = new CountedRows(node.input().types(), node.input().key());
    format = new RowFormat(LateEvents.of(node.table().relation()).types(), List.of(0));
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Batch all = events.decode(inputs.getFirst().keys, inputs.getFirst().values);
    int[] rows = latest(all);
    Records counter = new Records();
    counter.keys.addWritten(0);
    turn.state().get(node.counter(), counter.keys, counter.values);
    long count = Counts.read(counter.values, 0);
    LongVector slots = new LongVector();
    slots.reset(all.size());
    for (int row : rows) {
      slots.values[row] = count++ % LateEvents.SLOTS;
    }
    Vector[] columns = {slots, all.column(0), all.column(1), all.column(2)};
    turn.state()
        .put(
            node.table(),
            format.encodeKeys(columns, rows, rows.length),
            format.encodeRests(columns, rows, rows.length));
    counter.values.clear();
    Counts.append(counter.values, count);
    turn.state().put(node.counter(), counter.keys, counter.values);
  }

  /** Returns the rows that get a slot, with those last that are nearest their partition's last. */
  private static int[] latest(Batch all) {
    long[] partitions = ((LongVector) all.column(0)).values;
    long[] offsets = ((LongVector) all.column(1)).values;
    long[] ends = new long[(int) Arrays.stream(partitions, 0, all.size()).max().orElse(0) + 1];
    for (int row = 0; row < all.size(); row++) {
      ends[(int) partitions[row]] = Math.max(ends[(int) partitions[row]], offsets[row]);
    }
    return IntStream.range(0, all.size())
        .mapToLong(row -> ((offsets[row] - ends[(int) partitions[row]]) << Integer.SIZE) | row)
        .sorted()
        .skip(Math.max(0, all.size() - LateEvents.SLOTS))
        .mapToInt(distanceAndRow -> (int) distanceAndRow)
        .toArray();
  }
}
