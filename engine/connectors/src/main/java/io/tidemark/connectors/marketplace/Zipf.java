package io.tidemark.connectors.marketplace;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Samples ranks whose chance falls with a power of the rank, in a few nanoseconds.
 *
 * <p>The first ranks have a bucket each. Later buckets are under 1% wide and are uniform inside. An
 * alias table picks the bucket. Only {@link StrictMath} builds it, so every machine draws the same.
 */
final class Zipf {
  private static final int COLUMN_BITS = 11;
  private static final int COLUMNS = 1 << COLUMN_BITS;
  private static final int CHANCE_BITS = Integer.SIZE - COLUMN_BITS;
  private static final int RANKS_PER_WIDTH = 101;

  private final int[] firstRanks = new int[COLUMNS];
  private final int[] widths = new int[COLUMNS];
  private final int[] chances = new int[COLUMNS];
  private final int[] aliases = new int[COLUMNS];

  /** Takes an exponent below 1 and at most a billion ranks. */
  Zipf(int ranks, double exponent) {
    double[] weights = new double[COLUMNS];
    double total = 0;
    for (int bucket = 0, rank = 0; rank < ranks; rank += widths[bucket++]) {
      firstRanks[bucket] = rank;
      widths[bucket] = Math.min(ranks - rank, rank / RANKS_PER_WIDTH + 1);
      weights[bucket] =
          widths[bucket] * StrictMath.pow(rank + (widths[bucket] + 1) / 2.0, -exponent);
      total += weights[bucket];
    }
    Deque<Integer> light = new ArrayDeque<>();
    Deque<Integer> heavy = new ArrayDeque<>();
    for (int column = 0; column < COLUMNS; column++) {
      weights[column] *= COLUMNS / total;
      chances[column] = 1 << CHANCE_BITS;
      (weights[column] < 1 ? light : heavy).push(column);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int column = light.pop();
      int donor = heavy.pop();
      chances[column] = (int) (weights[column] * (1 << CHANCE_BITS));
      aliases[column] = donor;
      weights[donor] -= 1 - weights[column];
      (weights[donor] < 1 ? light : heavy).push(donor);
    }
  }

  /** Turns 64 random bits into a rank, of which 0 is the most likely. */
  int rank(long bits) {
    int column = (int) bits & (COLUMNS - 1);
    int bucket = ((int) bits >>> COLUMN_BITS) < chances[column] ? column : aliases[column];
    return firstRanks[bucket] + (int) (((bits >>> Integer.SIZE) * widths[bucket]) >>> Integer.SIZE);
  }
}
