package io.tidemark.connectors.kafka.batch;

import io.tidemark.connectors.records.ValueRun;
import java.nio.ByteBuffer;

/**
 * A run of records that are stored by column. Their values lie end to end, so one copy brings them
 * into a lane's window, and nobody spells them as Kafka's records only to parse those again.
 */
public final class StoredRun extends ValueRun {
  public long[] times = new long[FIRST_CAPACITY];

  /** A stream of {@link StoredRecords} that can also give runs. */
  public interface Columns {
    /**
     * Makes a run of up to so many of the next records, without moving on. It is empty unless the
     * first has a value and no headers, and lies between the offsets.
     */
    void peek(StoredRun run, byte[] window, long from, long to, int most, int enoughBytes);

    /** Moves past the first records of that run. */
    void pass(int count);
  }

  /** Makes room for so many records. */
  public void reserve(int count) {
    if (count > times.length) {
      times = new long[count];
      valueStarts = new int[count];
      valueEnds = new int[count];
    }
  }

  @Override
  public long timeMillis(int index) {
    return times[index];
  }

  @Override
  public int endOfHeaders(int index) {
    return valueEnds[index];
  }

  @Override
  public boolean mayHaveHeader(byte[] bytes, int index, ByteBuffer name) {
    return false;
  }
}
