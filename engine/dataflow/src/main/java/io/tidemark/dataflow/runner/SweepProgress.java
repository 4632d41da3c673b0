package io.tidemark.dataflow.runner;

import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/** What a {@link StateSweep} stores in a shard: where its scan stands, and when the next is due. */
final class SweepProgress {
  private static final int NO_TABLE = -1;

  /** That with which the last scan began. */
  long watermark = Watermark.NONE;

  /** The rows that were put since then. */
  long writes;

  /** The rows that the last scan has left, and a deadline that half of them have at most. */
  long leftRows;

  long dueMicros = Long.MAX_VALUE;
  int table = NO_TABLE;
  byte[] lastKey = {};

  /** The rows that this scan leaves, by the logarithm of how far off their deadlines are. */
  private long[] counts = {};

  private long[] lastDeadlines = {};

  /** Reads the one value of a vector, which is NULL before the first scan. */
  SweepProgress(BytesVector stored) {
    if (stored.isNull(0)) {
      return;
    }
    ByteBuffer in = ByteBuffer.wrap(stored.bytes(0));
    watermark = in.getLong();
    writes = in.getLong();
    leftRows = in.getLong();
    dueMicros = in.getLong();
    table = in.getInt();
    lastKey = new byte[in.getInt()];
    in.get(lastKey);
    if (isScanning()) {
      clearCounts();
    }
    while (in.hasRemaining()) {
      int bucket = in.get();
      counts[bucket] = in.getLong();
      lastDeadlines[bucket] = in.getLong();
    }
  }

  byte[] toBytes() {
    byte[] bytes = new byte[5 * Long.BYTES + lastKey.length + (1 + 2 * Long.BYTES) * counts.length];
    ByteBuffer out =
        ByteBuffer.wrap(bytes)
            .putLong(watermark)
            .putLong(writes)
            .putLong(leftRows)
            .putLong(dueMicros);
    out.putInt(table).putInt(lastKey.length).put(lastKey);
    for (int bucket = 0; isScanning() && bucket < counts.length; bucket++) {
      if (counts[bucket] > 0) {
        out.put((byte) bucket).putLong(counts[bucket]).putLong(lastDeadlines[bucket]);
      }
    }
    return Arrays.copyOf(bytes, out.position());
  }

  boolean isScanning() {
    return table != NO_TABLE;
  }

  void begin(long watermarkMicros) {
    watermark = watermarkMicros;
    writes = 0;
    table = 0;
    clearCounts();
  }

  private void clearCounts() {
    counts = new long[Long.SIZE + 1];
    lastDeadlines = new long[counts.length];
  }

  /** Counts a row that is not final yet. */
  void leave(long deadline) {
    int bucket =
        deadline <= watermark ? 0 : Long.SIZE - Long.numberOfLeadingZeros(deadline - watermark);
    lastDeadlines[bucket] =
        counts[bucket]++ == 0 ? deadline : Math.max(deadline, lastDeadlines[bucket]);
  }

  void end() {
    table = NO_TABLE;
    leftRows = LongStream.of(counts).sum();
    dueMicros = Long.MAX_VALUE;
    long rows = 0;
    for (int bucket = 0; 2 * rows < leftRows; bucket++) {
      rows += counts[bucket];
      dueMicros = lastDeadlines[bucket];
    }
  }
}
