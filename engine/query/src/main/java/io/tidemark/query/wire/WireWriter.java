package io.tidemark.query.wire;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongCopies;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a message for a {@link WireReader}. */
public final class WireWriter {
  static final int ABSENT = -1;

  private byte[] data = new byte[64];
  private int size;

  public WireWriter writeLong(long value) {
    data = Scratch.atLeast(data, size + Varints.MAX_BYTES);
    size = Varints.write(data, size, value);
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeLong(value ? 1 : 0);
  }

  public WireWriter writeBytes(byte @Nullable [] bytes) {
    return bytes == null ? writeLong(ABSENT) : writeSlice(bytes, 0, bytes.length);
  }

  public WireWriter writeRange(KeyRange range) {
    return writeBytes(range.from()).writeBytes(range.to());
  }

  /** Backups store these bytes. */
  public WireWriter writeTable(TableId table) {
    return writeLong(table.relation().value())
        .writeLong(table.part())
        .writeLong(table.inRuns() ? 2 : table.ordered() ? 1 : 0);
  }

  public WireWriter writeInts(int[] values) {
    writeLong(values.length);
    for (int value : values) {
      writeLong(value);
    }
    return this;
  }

  /** Writes a vector's rows from {@code firstRow} on. */
  public WireWriter writeVector(BytesVector vector, int firstRow) {
    writeLong(vector.size - firstRow);
    for (int row = firstRow; row < vector.size; row++) {
      if (vector.isNull(row)) {
        writeLong(ABSENT);
      } else {
        writeSlice(vector.data, vector.starts[row], vector.lengths[row]);
      }
    }
    return this;
  }

  public byte[] toBytes() {
    return LongCopies.allocate(size, () -> Arrays.copyOf(data, size));
  }

  private WireWriter writeSlice(byte[] bytes, int start, int length) {
    writeLong(length);
    data = Scratch.atLeast(data, Math.addExact(size, length));
    System.arraycopy(bytes, start, data, size, length);
    size += length;
    return this;
  }
}
