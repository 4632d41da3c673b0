package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows as strings that sort by partition, order and then all other columns. Columns whose exact
 * form a key loses follow once more.
 */
final class SortedFormat {
  private final KeyCodec keyCodec;
  private final KeyCodec peerCodec;
  private final RowCodec exactCodec;
  private final Vector[] keyColumns;
  private final Vector[] exactColumns;
  private final Vector[] columns;
  private final @Nullable LongVector places;
  private final BytesVector keys = new BytesVector();
  private final BytesVector exact = new BytesVector();
  private final BytesVector strings = new BytesVector();

  SortedFormat(Rel.TopN topN) {
    List<SqlType> types = topN.input().types();
    List<Field> fields = totalOrder(topN);
    List<Integer> lossy =
        IntStream.range(0, types.size())
            .filter(i -> !KeyCodec.isLossless(types.get(i)))
            .boxed()
            .toList();
    keyCodec = new KeyCodec(fields);
    peerCodec = new KeyCodec(fields.subList(0, topN.partition().size() + topN.order().size()));
    exactCodec = RowCodec.of(types, lossy);
    keyColumns = Batch.vectorsOf(keyCodec.types());
    exactColumns = Batch.vectorsOf(exactCodec.types());
    columns = Batch.vectorsOf(topN.types());
    for (int i = 0; i < fields.size(); i++) {
      int column = fields.get(i).column();
      columns[column] =
          lossy.contains(column) ? exactColumns[lossy.indexOf(column)] : keyColumns[i];
    }
    places = topN.emitsPlace() ? (LongVector) columns[types.size()] : null;
  }

  /** Returns the order in which only rows that are equal in every column tie. */
  static List<Field> totalOrder(Rel.TopN topN) {
    return SortKey.fields(TopNOperator.totalOrder(topN), topN.input().types());
  }

  BytesVector encode(Batch batch) {
    keys.clear();
    exact.clear();
    strings.clear();
    keyCodec.encode(batch, keys);
    if (exactColumns.length == 0) {
      return keys;
    }
    exactCodec.encode(batch, exact);
    for (int row = 0; row < batch.size(); row++) {
      Words.appendJoined(strings, keys, row, exact.data, exact.starts[row], exact.lengths[row]);
    }
    return strings;
  }

  /** Returns the start of a string that the rows which tie with it in rank share. */
  byte[] peerPrefix(BytesVector from, int row) {
    int[] end = {from.starts[row]};
    peerCodec.decodeAt(from.data, end, 1, new Vector[peerCodec.types().size()]);
    return Arrays.copyOfRange(from.data, from.starts[row], end[0]);
  }

  /** Decodes strings that are followed by a place, if the output has one. */
  Vector[] decode(BytesVector from, int[] rows, int count) {
    Stream.of(keyColumns, columns).flatMap(Arrays::stream).forEach(Vector::clear);
    int[] cursors = new int[count];
    Arrays.setAll(cursors, i -> from.starts[rows[i]]);
    keyCodec.decodeAt(from.data, cursors, count, keyColumns);
    exactCodec.decodeAt(from.data, cursors, count, exactColumns);
    for (int i = 0; places != null && i < count; i++) {
      places.add(Varints.read(from.data, cursors[i]));
    }
    return columns;
  }
}
