package io.tidemark.dataflow.window;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.TupleCodec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes single values from the rows of one partition at a time. */
final class RowColumns {
  private final KeyCodec keyCodec;
  private final RowCodec restCodec;

  // A row's fields are those of its partition, of its peers, of the rest of its key, and the rest.
  private final int partitionEnd;
  private final int peerEnd;
  private final int keyEnd;

  /** By column, the field that has its exact value. */
  private final int[] fields;

  // By column, the value that was decoded last, and its row.
  private final Vector[] values;
  private final Item.Row[] decoded;

  private final BytesVector encoded = new BytesVector();
  private byte[] partition = {};

  /**
   * Takes the order of the rows' keys, and how many of its fields the partition and the peers have.
   */
  RowColumns(List<SqlType> types, List<SortKey> key, int partitionFields, int peerFields) {
    List<Integer> rest = RowFormat.ordered(types, key).restColumns();
    keyCodec = new KeyCodec(SortKey.fields(key, types));
    restCodec = RowCodec.of(types, rest);
    partitionEnd = partitionFields;
    peerEnd = partitionFields + peerFields;
    keyEnd = key.size();
    List<Integer> columns =
        Stream.concat(key.stream().map(SortKey::column), rest.stream()).toList();
    fields = IntStream.range(0, types.size()).map(columns::lastIndexOf).toArray();
    values = Batch.vectorsOf(types);
    decoded = new Item.Row[types.size()];
  }

  /** Appends a row as the operator's input has it. */
  static void appendWhole(BytesVector rows, byte[] partition, byte[] key) {
    rows.addWritten(
        rows.append(rows.append(0, partition, 0, partition.length), key, 0, key.length));
  }

  void enter(byte[] partitionKey) {
    partition = partitionKey;
  }

  /** Returns a vector with one value, which lasts until another row is asked for. */
  Vector column(Item.Row row, int column) {
    if (decoded[column] != row) {
      decode(row.key, fields[column], values[column]);
      decoded[column] = row;
    }
    return values[column];
  }

  private void decode(byte[] key, int field, Vector value) {
    value.clear();
    if (field < partitionEnd) {
      keyCodec.decodeField(field, partition, skip(partition, 0, field), value);
    } else if (field < keyEnd) {
      keyCodec.decodeField(field, key, skip(key, partitionEnd, field), value);
    } else {
      restCodec.decodeField(field - keyEnd, key, skip(key, partitionEnd, field), value);
    }
  }

  /** Returns the length of the fields with which some bytes start. */
  private int skip(byte[] data, int from, int to) {
    int at = 0;
    for (int field = from; field < to; field++) {
      at =
          field < keyEnd
              ? keyCodec.skipField(field, data, at)
              : restCodec.skipField(field - keyEnd, data, at);
    }
    return at;
  }

  /** Encodes a value with a codec that has only its column. */
  byte[] encode(Item.Row row, int column, TupleCodec codec) {
    column(row, column);
    encoded.clear();
    codec.encodeRow(values, 0, encoded);
    return encoded.bytes(0);
  }

  byte[] peerKey(Item.Row row) {
    if (row.peerKey == null) {
      row.peerKey = Arrays.copyOf(row.key, peerLength(row));
    }
    return row.peerKey;
  }

  int peerLength(Item.Row row) {
    return skip(row.key, partitionEnd, peerEnd);
  }
}
