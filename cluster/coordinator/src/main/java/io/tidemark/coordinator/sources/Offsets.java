package io.tidemark.coordinator.sources;

import io.tidemark.plan.source.SourceGaps;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Arithmetic on offsets by partition. Arrays differ in length when partitions were added. */
public final class Offsets {
  private Offsets() {}

  public static long total(long[] offsets) {
    return LongStream.of(offsets).sum();
  }

  /** Returns the offsets, followed by the defaults of the partitions that they lack. */
  public static long[] extend(long[] offsets, long[] defaults) {
    long[] extended = Arrays.copyOf(defaults, Math.max(offsets.length, defaults.length));
    System.arraycopy(offsets, 0, extended, 0, offsets.length);
    return extended;
  }

  /** Returns the offsets, each raised to the other's if that is later. */
  public static long[] later(long[] offsets, long[] others) {
    return IntStream.range(0, offsets.length)
        .mapToLong(p -> p < others.length ? Math.max(offsets[p], others[p]) : offsets[p])
        .toArray();
  }

  /** Returns by how much the others lie after the offsets in each partition, or else 0. */
  public static long[] between(long[] offsets, long[] others) {
    long[] ways = later(offsets, others);
    Arrays.setAll(ways, p -> ways[p] - offsets[p]);
    return ways;
  }

  /** Returns the earlier offset of each partition that both have. */
  public static long[] earlier(long[] offsets, long[] others) {
    return IntStream.range(0, Math.min(offsets.length, others.length))
        .mapToLong(p -> Math.min(offsets[p], others[p]))
        .toArray();
  }

  /** Returns what lies between the offsets and others that are later. */
  public static List<SourceGaps.Gap> gaps(long[] offsets, long[] others) {
    return behind(offsets, others).stream()
        .map(p -> new SourceGaps.Gap(p, offsets[p], others[p]))
        .toList();
  }

  /** Returns the partitions in which the offsets lie before the others. */
  public static List<Integer> behind(long[] offsets, long[] others) {
    return IntStream.range(0, Math.min(offsets.length, others.length))
        .filter(p -> offsets[p] < others[p])
        .boxed()
        .toList();
  }
}
