package io.tidemark.dataflow.topn;

import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Stores what {@link LongLists} knows in one ordered table. A key's first byte says what follows: a
 * partition whose output is out of date, a partition that has segments, or a segment's last row.
 */
record RankSummaryTable(TableId table, Rel.Ranking ranking) {
  private static final byte UNFINISHED = 0;
  private static final byte LONG = 1;
  private static final byte SEGMENT = 2;
  private static final byte[] PRESENT = {};
  private static final int PAGE_ROWS = 1024;

  boolean isLong(byte[] partition, ShardWriter state) {
    BytesVector value = new BytesVector();
    state.get(table, keyOf(LONG, partition), value);
    return !value.isNull(0);
  }

  boolean hasAnyLong(ShardWriter state) {
    return first(LONG, state) != null;
  }

  void setLong(byte[] partition, boolean isLong, ShardWriter state) {
    put(LONG, partition, isLong ? PRESENT : null, state);
  }

  void setUnfinished(byte[] partition, boolean unfinished, ShardWriter state) {
    put(UNFINISHED, partition, unfinished ? PRESENT : null, state);
  }

  byte @Nullable [] firstUnfinished(ShardWriter state) {
    return first(UNFINISHED, state);
  }

  /**
   * Returns a partition's segments in order. They are read page by page, since they may be many.
   * Those that have been passed may be changed meanwhile.
   *
   * @param after the last key of the segment to start after, if not at the first
   */
  Iterable<RankSummary> load(byte[] partition, byte @Nullable [] after, ShardWriter state) {
    KeyRange range = KeyRange.prefixed(keyOf(SEGMENT, partition).bytes(0));
    return () -> new Pages(range, after == null ? null : keyOf(SEGMENT, after).bytes(0), state);
  }

  private final class Pages implements Iterator<RankSummary> {
    private final KeyRange range;
    private final ShardWriter state;
    private final BytesVector keys = new BytesVector();
    private final BytesVector values = new BytesVector();
    private boolean more;
    private int row;

    Pages(KeyRange range, byte @Nullable [] after, ShardWriter state) {
      this.range = range;
      this.state = state;
      read(after, 1);
    }

    private void read(byte @Nullable [] after, int rows) {
      more = state.scanPage(table, range, after, rows, keys, values);
      row = 0;
    }

    @Override
    public boolean hasNext() {
      if (row == keys.size && more) {
        int rows = Math.clamp(ShardWriter.PAGE_BYTES / 2 / keys.lengths[row - 1], 1, PAGE_ROWS);
        read(keys.bytes(row - 1), rows);
      }
      return row < keys.size;
    }

    @Override
    public RankSummary next() {
      ByteBuffer value = ByteBuffer.wrap(values.data, values.starts[row], values.lengths[row]);
      return RankSummary.decode(ranking, withoutKind(keys, row++), value);
    }
  }

  void save(RankSummary segment, ShardWriter state) {
    put(SEGMENT, segment.lastKey, segment.distinctRows == 0 ? null : segment.encode(), state);
  }

  void delete(RankSummary segment, ShardWriter state) {
    put(SEGMENT, segment.lastKey, null, state);
  }

  private byte @Nullable [] first(byte kind, ShardWriter state) {
    BytesVector keys = new BytesVector();
    state.scan(table, KeyRange.prefixed(new byte[] {kind}), null, 1, keys, new BytesVector());
    return keys.size == 0 ? null : withoutKind(keys, 0);
  }

  private void put(byte kind, byte[] key, byte @Nullable [] value, ShardWriter state) {
    BytesVector values = new BytesVector();
    if (value == null) {
      values.addNull();
    } else {
      values.add(value);
    }
    state.put(table, keyOf(kind, key), values);
  }

  private static BytesVector keyOf(byte kind, byte[] rest) {
    BytesVector key = new BytesVector();
    key.add(ByteBuffer.allocate(1 + rest.length).put(kind).put(rest).array());
    return key;
  }

  private static byte[] withoutKind(BytesVector keys, int row) {
    return Arrays.copyOfRange(
        keys.data, keys.starts[row] + 1, keys.starts[row] + keys.lengths[row]);
  }
}
