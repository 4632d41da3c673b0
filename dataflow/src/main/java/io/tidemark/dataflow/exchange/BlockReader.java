package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Vector;
import java.util.Arrays;

/** Joins the blocks of {@link BlockWriter}s into vectors. */
public final class BlockReader {
  private final Strips[] columns;
  private int size;

  public BlockReader(int columnCount) {
    columns = new Strips[columnCount];
    Arrays.setAll(columns, _ -> new Strips());
  }

  /** Returns the number under which a block was sent. */
  public static int numberOf(Records blocks, int block) {
    return Records.intAt(blocks.keys.data, blocks.keys.starts[block]);
  }

  /** Returns how many rows the blocks hold in all. */
  public static long rowCount(Records blocks) {
    long rows = 0;
    for (int block = 0; block < blocks.size(); block++) {
      rows += Records.intAt(blocks.values.data, blocks.values.starts[block]);
    }
    return rows;
  }

  public int size() {
    return size;
  }

  public void add(Records blocks, int block) {
    byte[] data = blocks.values.data;
    int at = blocks.values.starts[block];
    int rows = Records.intAt(data, at);
    at += Varint.length(data, at);
    for (Strips column : columns) {
      int written = data[at++] & 0xff;
      column.extend(rows, written);
      for (int left = written; left != 0; left &= left - 1) {
        at = unpack(data, at, column.strip(Integer.numberOfTrailingZeros(left)), rows);
      }
    }
    size += rows;
  }

  private int unpack(byte[] data, int start, long[] values, int rows) {
    int width = data[start];
    int baseBytes = Varint.length(data, start + 1);
    long base = Varint.unzigzag(Varint.read(data, start + 1, baseBytes));
    int at = start + 1 + baseBytes;
    if (width == 0) {
      Arrays.fill(values, size, size + rows, base);
      return at;
    }
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * width);
    for (int row = size; row < size + rows; row++, at += width) {
      values[row] = base + (Words.loadWithin(data, at) & mask);
    }
    return at;
  }

  /** Replaces the vectors' rows with those of the blocks, and forgets them. */
  public void drainTo(Vector[] vectors) {
    for (int column = 0; column < columns.length; column++) {
      columns[column].restore(vectors[column]);
      columns[column].clear();
    }
    size = 0;
  }
}
