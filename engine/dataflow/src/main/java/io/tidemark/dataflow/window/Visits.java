package io.tidemark.dataflow.window;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The partitions that wait for a watermark, in an ordered table. A key is that time and the
 * partition. The empty key has the last one that was taken, so that no scan goes over deleted keys.
 * An object lasts for one turn.
 */
final class Visits {
  private static final byte[] HEADER = {};

  private final TableId table;
  private final ShardWriter state;
  private final Records changes = new Records();
  private byte[] lastTaken;

  Visits(TableId table, ShardWriter state) {
    this.table = table;
    this.state = state;
    changes.keys.add(HEADER);
    state.get(table, changes.keys, changes.values);
    lastTaken = changes.values.isNull(0) ? keyOf(Long.MIN_VALUE, HEADER) : changes.values.bytes(0);
    changes.clear();
  }

  /** Asks for a visit, and returns its time, which is later if the table has got beyond that. */
  long add(byte[] partition, long micros) {
    long due = Math.max(micros, (ByteBuffer.wrap(lastTaken).getLong() ^ Long.MIN_VALUE) + 1);
    changes.keys.add(keyOf(due, partition));
    changes.values.add(HEADER);
    return due;
  }

  void cancel(byte[] partition, long micros) {
    if (micros != Sweeper.NEVER) {
      changes.keys.add(keyOf(micros, partition));
      changes.values.addNull();
    }
  }

  /** Removes and returns some of the partitions that are due at a watermark. */
  BytesVector take(long watermark, int limit) {
    flush();
    BytesVector partitions = new BytesVector();
    byte[] end = KeyRange.prefixed(keyOf(watermark, HEADER)).to();
    if (end != null && Arrays.compareUnsigned(lastTaken, end) >= 0) {
      return partitions;
    }
    Records page = new Records();
    state.scanPage(table, new KeyRange(lastTaken, end), lastTaken, limit, page.keys, page.values);
    for (int row = 0; row < page.size(); row++) {
      lastTaken = page.keys.bytes(row);
      partitions.add(lastTaken, Long.BYTES, lastTaken.length - Long.BYTES);
      changes.keys.add(lastTaken);
      changes.values.addNull();
    }
    if (page.size() > 0) {
      changes.keys.add(HEADER);
      changes.values.add(lastTaken);
    }
    return partitions;
  }

  void flush() {
    if (changes.size() > 0) {
      state.put(table, changes.keys, changes.values);
      changes.clear();
    }
  }

  private static byte[] keyOf(long micros, byte[] partition) {
    return ByteBuffer.allocate(Long.BYTES + partition.length)
        .putLong(micros ^ Long.MIN_VALUE)
        .put(partition)
        .array();
  }
}
