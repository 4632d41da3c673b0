package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.Vector;

/** Joins the blocks of {@link BlockEncoder}s into vectors. */
public final class BlockDecoder {
  private final Strips strips = new Strips();
  private final BlockLayout layout;
  private byte[] packed = {};
  private int size;

  public BlockDecoder(int columnCount) {
    layout = new BlockLayout(columnCount);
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

  /** Adds a block's rows and returns true, unless their layout is not that of the rows so far. */
  public boolean add(Records blocks, int block) {
    byte[] data = blocks.values.data;
    int at = blocks.values.starts[block];
    int rows = Records.intAt(data, at);
    at += Varint.length(data, at);
    if (!layout.isAt(data, at)) {
      if (size > 0) {
        return false;
      }
      layout.read(data, at);
    }
    int rowBytes = layout.rowBytes;
    if (packed.length < (size + rows) * rowBytes + Long.BYTES) {
      packed = Scratch.atLeast(packed, (size + rows) * rowBytes + Long.BYTES);
    }
    System.arraycopy(data, at + layout.encoded().length, packed, size * rowBytes, rows * rowBytes);
    size += rows;
    return true;
  }

  /** Replaces the vectors' rows with those of the blocks, and forgets them. */
  public void drainTo(Vector[] vectors) {
    for (int column = 0; column < vectors.length; column++) {
      strips.beginJoin(vectors[column], size, layout.inUse[column]);
      for (int left = layout.inUse[column]; left != 0; left &= left - 1) {
        int strip = Integer.numberOfTrailingZeros(left);
        layout.unpack(column, strip, packed, size, strips.strip(strip));
      }
      strips.join(vectors[column]);
    }
    size = 0;
  }
}
