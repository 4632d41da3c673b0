package io.tidemark.worker.epochs;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Finds the shards that get far more rows than the others that this node leads. */
final class ShardHeat {
  private static final int HOT = 4;

  /** Keeps a trickle from counting as hot beside shards that get nothing. */
  private static final double LEAST_TYPICAL_BYTES = 16 << 10;

  /** How much of the past is left after each stage. */
  private static final double DECAY = 0.9;

  private final int[] shards;
  private final double[] bytes;

  ShardHeat(int[] shards) {
    this.shards = shards;
    this.bytes = new double[shards.length];
  }

  void observe(Map<Integer, List<byte[]>> parcels) {
    Arrays.setAll(
        bytes,
        i ->
            bytes[i] * DECAY
                + parcels.getOrDefault(shards[i], List.of()).stream()
                    .mapToLong(rows -> rows.length)
                    .sum());
  }

  /** Returns each hot shard with its input as a multiple of the median shard's. */
  SortedMap<Integer, Integer> hotShards() {
    if (Arrays.stream(bytes).allMatch(heat -> heat < HOT * LEAST_TYPICAL_BYTES)) {
      return Collections.emptySortedMap();
    }
    double typical =
        Math.max(
            LEAST_TYPICAL_BYTES,
            Arrays.stream(bytes).sorted().skip((bytes.length - 1) / 2).findFirst().orElse(0));
    SortedMap<Integer, Integer> hot = new TreeMap<>();
    for (int i = 0; i < shards.length; i++) {
      if (bytes[i] >= HOT * typical) {
        hot.put(shards[i], (int) (bytes[i] / typical));
      }
    }
    return hot;
  }
}
