package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * Counts the rows that release 0.1.0 might have computed otherwise, but that a route has computed
 * as it does now. A retraction with the same values takes back exactly what one of them has added.
 *
 * <p>A key is the edge's position among those of its node, and the columns that it reads.
 */
final class SureArrivals {
  private final TableId table;
  private final int edge;
  private final int[] columns;
  private final List<SqlType> types;

  SureArrivals(Route route) {
    Pipeline pipeline = route.edge().pipeline();
    table = ViewGraph.arrivalsTable(route.task().node().ownTable());
    edge =
        route.task().node().inputs().stream()
            .flatMap(input -> input.edges().stream())
            .toList()
            .indexOf(route.edge());
    columns = pipeline.columnsRead().stream().toArray();
    types = pipeline.columnsRead().stream().mapToObj(pipeline.inputTypes()::get).toList();
  }

  /** Counts some of the changes, and returns the retractions among them that match no arrival. */
  BitSet unmatched(Batch changes, BitSet rows, ShardWriter state) {
    rows.stream().filter(row -> changes.weight(row) > 0).forEach(row -> count(changes, row, state));
    BitSet unmatched = new BitSet(0);
    rows.stream()
        .filter(row -> changes.weight(row) < 0)
        .forEach(row -> unmatched.set(row, !count(changes, row, state)));
    return unmatched;
  }

  /** Returns false, and changes nothing, if more copies would go than have come. */
  private boolean count(Batch changes, int row, ShardWriter state) {
    BytesVector key = keyOf(changes, row);
    BytesVector value = new BytesVector();
    state.get(table, key, value);
    long copies = Math.addExact(Counts.read(value, 0), changes.weight(row));
    if (copies >= 0) {
      value.clear();
      Counts.append(value, copies);
      state.put(table, key, value);
    }
    return copies >= 0;
  }

  private BytesVector keyOf(Batch changes, int row) {
    Vector[] read = Batch.vectorsOf(types);
    for (int i = 0; i < columns.length; i++) {
      read[i].gather(changes.column(columns[i]), new int[] {row}, 1);
    }
    byte[] values = new CountedRows(types, List.of()).encodeRows(new Batch(read, 1)).bytes(0);
    BytesVector key = new BytesVector();
    key.add(ByteBuffer.allocate(Integer.BYTES + values.length).putInt(edge).put(values).array());
    return key;
  }
}
