package io.tidemark.storage.shard;

import java.util.Arrays;

/**
 * What may be collected: all that is seen neither from this committed epoch on, nor by the pins. It
 * stays true for ever, so it can be logged and sent to other replicas.
 *
 * @param pins sorted epoch numbers
 */
public record Horizon(long epoch, long[] pins) {
  boolean keeps(EpochState old) {
    return Arrays.binarySearch(pins, old.number()) >= 0;
  }
}
