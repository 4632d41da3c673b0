package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.protocol.EpochPlan;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One epoch's way through the backlog of some sources that are read together.
 *
 * @param ends for each source, the offsets at which the epoch ends
 * @param bases for each, where the way to the next cut has begun. That is the end if it is a cut.
 * @param isFull whether it would have gone further if more had fitted
 */
record Stride(List<long[]> ends, List<long[]> bases, boolean isFull) {
  /**
   * Returns the next one, which goes to the furthest cut that fits. If not even the next does,
   * every partition goes the same share of its way there. So the last step ends exactly on the cut,
   * and no partition runs ahead of the watermark that the others hold back, which would pile up
   * state.
   *
   * @param cuts in their order, each with the offsets of all the feeds' sources
   * @param shares how many offsets fit, by member
   */
  Stride next(List<EpochPlan.Feed> feeds, Iterator<List<long[]>> cuts, double[] shares) {
    List<long[]> furthest = null;
    while (cuts.hasNext()) {
      List<long[]> cut = cuts.next();
      long steps = steps(feeds, each(s -> Offsets.between(ends.get(s), cut.get(s))), shares);
      if (steps > 1) {
        return furthest == null
            ? new Stride(towards(cut, steps), bases, true)
            : new Stride(furthest, furthest, true);
      }
      if (steps == 1) {
        furthest = each(s -> Offsets.later(ends.get(s), cut.get(s)));
      }
    }
    return furthest == null
        ? new Stride(ends, bases, false)
        : new Stride(furthest, furthest, false);
  }

  /** Returns how many epochs the busiest member needs for its part. */
  private static long steps(List<EpochPlan.Feed> feeds, List<long[]> ways, double[] shares) {
    double[] loads = new double[shares.length];
    for (int s = 0; s < feeds.size(); s++) {
      LaneShares.addByMember(feeds.get(s), ways.get(s), loads);
    }
    return IntStream.range(0, loads.length)
        .mapToLong(m -> (long) Math.ceil(loads[m] / Math.max(1, shares[m])))
        .max()
        .orElse(0);
  }

  /** It counts from the bases, or a sparse partition would gain by the rounding of each step. */
  private List<long[]> towards(List<long[]> cut, long steps) {
    List<long[]> ways = each(s -> Offsets.between(bases.get(s), cut.get(s)));
    double left = total(each(s -> Offsets.between(ends.get(s), cut.get(s)))) / total(ways);
    double share = 1 - left + left / (double) steps;
    return each(s ->
        Offsets.later(
            ends.get(s),
            IntStream.range(0, ends.get(s).length)
                .mapToLong(p -> bases.get(s)[p] + (long) Math.ceil(share * (double) ways.get(s)[p]))
                .toArray()));
  }

  private List<long[]> each(IntFunction<long[]> ofSource) {
    return IntStream.range(0, ends.size()).mapToObj(ofSource).toList();
  }

  private static double total(List<long[]> counts) {
    return counts.stream().mapToDouble(Offsets::total).sum();
  }
}
