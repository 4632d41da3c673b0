package io.tidemark.storage.shard;

import io.tidemark.storage.Retention;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What may be collected: all that is seen neither from this committed epoch on, nor by the pins. It
 * stays true for ever, so it can be logged and sent to other replicas.
 *
 * @param pins sorted epoch numbers
 */
public record Horizon(long epoch, long[] pins) {
  /** Returns this, without collecting anything that a retention keeps. */
  public Horizon sparing(Retention retention) {
    return new Horizon(
        Math.min(epoch, retention.floor()),
        LongStream.concat(Arrays.stream(pins), Arrays.stream(retention.pins()))
            .distinct()
            .sorted()
            .toArray());
  }

  boolean keeps(EpochState old) {
    return Arrays.binarySearch(pins, old.number()) >= 0;
  }
}
