package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * Collects rows, and sends one block of them to each shard. Rows are packed to a fixed width as
 * they come, a column at a time, so that dealing them out is one short copy each. The layout only
 * widens, and a reader can join all the blocks that share it.
 *
 * <pre>
 * block: number of rows | {@link BlockLayout} | row...
 * </pre>
 */
public final class BlockEncoder {
  private final Outbox outbox;
  private final int channel;
  private final int number;
  private final Strips[] columns;
  private final BlockLayout layout;

  /** Each row is followed by room for the word that its last value is stored with. */
  private byte[] packed = {};

  private int[] shards = {};
  private int size;

  /** Makes a writer whose blocks are sent as records with this number for their key. */
  public BlockEncoder(int columnCount, Outbox outbox, int channel, int number) {
    this.outbox = outbox;
    this.channel = channel;
    this.number = number;
    columns = new Strips[columnCount];
    Arrays.setAll(columns, _ -> new Strips());
    layout = new BlockLayout(columnCount);
  }

  public int size() {
    return size;
  }

  /** Adds rows and returns true, unless they have long strings, wide numerics or objects. */
  public boolean add(Vector[] vectors, int rows, int[] rowShards) {
    if (rows == 0) {
      return true;
    }
    for (int column = 0; column < columns.length; column++) {
      if (!columns[column].split(vectors[column], rows, layout.inUse[column])) {
        return false;
      }
    }
    while (!pack(rows)) {
      drain();
      widen(rows);
    }
    shards = Scratch.atLeast(shards, size + rows);
    System.arraycopy(rowShards, 0, shards, size, rows);
    size += rows;
    return true;
  }

  /** Sends the blocks, and forgets the rows. */
  public void drain() {
    if (size > 0) {
      outbox.sendBlocks(
          channel,
          number,
          new Outbox.Blocks(layout.encoded(), layout.rowBytes, packed, stride()),
          shards,
          size);
      size = 0;
    }
  }

  private int stride() {
    return layout.rowBytes + Long.BYTES - 1;
  }

  private boolean pack(int rows) {
    packed = Scratch.atLeast(packed, (size + rows) * stride() + Words.SLACK);
    for (int column = 0; column < columns.length; column++) {
      Strips strips = columns[column];
      if (strips.inUse() != layout.inUse[column]) {
        return false;
      }
      for (int left = strips.inUse(); left != 0; left &= left - 1) {
        int strip = Integer.numberOfTrailingZeros(left);
        if (!layout.pack(
            column, strip, strips.strip(strip), rows, packed, size * stride(), stride())) {
          return false;
        }
      }
    }
    return true;
  }

  private void widen(int rows) {
    for (int column = 0; column < columns.length; column++) {
      for (int left = columns[column].inUse(); left != 0; left &= left - 1) {
        int strip = Integer.numberOfTrailingZeros(left);
        layout.widen(column, strip, columns[column].strip(strip), rows);
      }
    }
    layout.finish();
  }
}
