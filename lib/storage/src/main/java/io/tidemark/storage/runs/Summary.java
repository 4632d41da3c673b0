package io.tidemark.storage.runs;

import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;

/**
 * What a table's writer keeps from turn to turn.
 *
 * @param lastId the last that a page, a node or a stamp has got
 * @param rows the sum of all weights
 * @param mostRows the most that it has had since it was last without runs
 * @param changedMicros when more than one row last changed
 */
record Summary(long lastId, long rows, long mostRows, long changedMicros, Debt debt) {
  static final long ID = 0;

  private static final int ROWS_PER_ROW_WORTH_FREEING = 16;

  /** How much merging is left to do in a node and below it. The order is stored. */
  enum Debt {
    NONE,
    /** There are runs, which may wait for more. */
    RUNS,
    /** Some have waited long enough. */
    DUE;

    private static final Debt[] ALL = values();
    private static final int BITS = 2;

    /** Returns a node's stamp, which tells this version of it from all others. */
    @SuppressWarnings("EnumOrdinal")
    long stamp(long id) {
      return id << BITS | ordinal();
    }

    static Debt of(long stamp) {
      return ALL[(int) stamp & ((1 << BITS) - 1)];
    }
  }

  static Summary read(ShardReader reader, TableId table) {
    BytesVector key = new BytesVector();
    BytesVector value = new BytesVector();
    RunNode.addKey(key, ID);
    reader.get(table.pages(), key, value);
    if (value.isNull(0)) {
      return new Summary(RunNode.ROOT_ID, 0, 0, 0, Debt.NONE);
    }
    ByteBuffer in = ByteBuffer.wrap(value.bytes(0));
    return new Summary(in.getLong(), in.getLong(), in.getLong(), in.getLong(), Debt.of(in.get()));
  }

  /**
   * Returns whether merges would free much, since a deleted row takes twice its room until then.
   */
  boolean hasShrunk() {
    return mostRows - rows > mostRows / ROWS_PER_ROW_WORTH_FREEING;
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(4 * Long.BYTES + 1);
    return out.putLong(lastId)
        .putLong(rows)
        .putLong(mostRows)
        .putLong(changedMicros)
        .put((byte) debt.stamp(0))
        .array();
  }
}
