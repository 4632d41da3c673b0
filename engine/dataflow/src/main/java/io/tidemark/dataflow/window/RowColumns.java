package io.tidemark.dataflow.window;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.plan.SortKey;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.TupleCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of one partition at a time, one by one. */
final class RowColumns {
  private final RowFormat format;
  private final KeyCodec peers;
  private final @Nullable Vector[] skipped;
  private final BytesVector whole = new BytesVector();
  private final BytesVector encoded = new BytesVector();
  private final int[] cursor = new int[1];
  private byte[] partition = {};
  private Item.@Nullable Row decoded;
  private Vector[] columns = {};

  /** Takes the order of the rows' keys, and those of its fields that tell peers apart. */
  RowColumns(List<SqlType> types, List<SortKey> key, List<Field> peerFields) {
    format = RowFormat.ordered(types, key);
    peers = new KeyCodec(peerFields);
    skipped = new Vector[peerFields.size()];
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
    return columnsOf(row)[column];
  }

  byte[] encode(Item.Row row, TupleCodec codec) {
    encoded.clear();
    codec.encode(columnsOf(row), null, 1, encoded);
    return encoded.bytes(0);
  }

  byte[] peerKey(Item.Row row) {
    if (row.peerKey == null) {
      row.peerKey = Arrays.copyOf(row.key, peerLength(row));
    }
    return row.peerKey;
  }

  int peerLength(Item.Row row) {
    cursor[0] = 0;
    peers.decodeAt(row.key, cursor, 1, skipped);
    return cursor[0];
  }

  private Vector[] columnsOf(Item.Row row) {
    if (row != decoded) {
      whole.clear();
      appendWhole(whole, partition, row.key);
      columns = format.decodeWhole(whole, null, 1);
      decoded = row;
    }
    return columns;
  }
}
