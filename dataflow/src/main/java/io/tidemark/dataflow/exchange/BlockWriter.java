package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * Collects rows, and packs them by column into one block for each shard. That costs a load and a
 * store for each value, a fraction of what a record for each row does.
 *
 * <pre>
 * block:  rows | column...
 * column: a bit for each of its {@link Strips} that follows | strip...
 * strip:  width in bytes | least value | each value less that, in so many bytes
 * </pre>
 */
public final class BlockWriter {
  private static final int STRIP_HEADER_BYTES = 1 + Varint.MAX_BYTES;

  private final Strips[] columns;
  private final long[] bases;
  private final int[] widths;
  private int[] shards = {};
  private int size;

  public BlockWriter(int columnCount) {
    columns = new Strips[columnCount];
    Arrays.setAll(columns, _ -> new Strips());
    bases = new long[columnCount * Strips.MAX_COUNT];
    widths = new int[bases.length];
  }

  public int size() {
    return size;
  }

  /** Adds rows and returns true, unless they have long strings, wide numerics or objects. */
  public boolean add(Vector[] vectors, int rows, int[] rowShards) {
    for (Vector vector : vectors) {
      if (!Strips.canHold(vector, rows)) {
        return false;
      }
    }
    for (int column = 0; column < columns.length; column++) {
      columns[column].append(vectors[column], rows);
    }
    shards = Scratch.atLeast(shards, size + rows);
    System.arraycopy(rowShards, 0, shards, size, rows);
    size += rows;
    return true;
  }

  /** Sends the blocks, as records whose key is a number, and forgets the rows. */
  public void drainTo(Outbox outbox, int channel, int number) {
    if (size == 0) {
      return;
    }
    int rowBytes = 0;
    for (int column = 0; column < columns.length; column++) {
      for (int left = columns[column].inUse(); left != 0; left &= left - 1) {
        rowBytes += measure(column, Integer.numberOfTrailingZeros(left));
      }
    }
    int headerBytes = Varint.MAX_BYTES + columns.length + bases.length * STRIP_HEADER_BYTES;
    outbox.sendBlocks(
        channel, number, shards, size, new Outbox.Blocks(headerBytes, rowBytes, this::write));
    for (Strips column : columns) {
      column.clear();
    }
    size = 0;
  }

  private int measure(int column, int strip) {
    long[] values = columns[column].strip(strip);
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, values[row]);
      most = Math.max(most, values[row]);
    }
    int width = Long.BYTES - Long.numberOfLeadingZeros(most - least) / Byte.SIZE;
    bases[column * Strips.MAX_COUNT + strip] = least;
    widths[column * Strips.MAX_COUNT + strip] = width;
    return width;
  }

  private int write(byte[] out, int start, int[] rows, int from, int to) {
    int at = Varint.write(out, start, to - from);
    for (int column = 0; column < columns.length; column++) {
      int inUse = columns[column].inUse();
      out[at++] = (byte) inUse;
      for (int left = inUse; left != 0; left &= left - 1) {
        int strip = Integer.numberOfTrailingZeros(left);
        long base = bases[column * Strips.MAX_COUNT + strip];
        int width = widths[column * Strips.MAX_COUNT + strip];
        out[at] = (byte) width;
        at = Varint.write(out, at + 1, Varint.zigzag(base));
        if (width > 0) {
          long[] values = columns[column].strip(strip);
          for (int i = from; i < to; i++, at += width) {
            Words.store(out, at, values[rows[i]] - base);
          }
        }
      }
    }
    return at;
  }
}
