package io.tidemark.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * The events that an operator has chosen to let a source go on without.
 *
 * @param acceptedMillis the wall time of the latest such choice, or 0
 */
public record SourceGaps(List<Gap> gaps, long acceptedMillis) {
  public static final SourceGaps NONE = new SourceGaps(List.of(), 0);

  /** The offsets of a partition from {@code from} up to but not including {@code to}. */
  public record Gap(int partition, long from, long to) {}

  public SourceGaps then(SourceGaps later) {
    return new SourceGaps(
        Stream.concat(gaps.stream(), later.gaps.stream()).distinct().toList(),
        later.acceptedMillis);
  }

  /** Returns offsets, by partition, that lie past all gaps. */
  public long[] past(long[] offsets) {
    long[] moved = offsets.clone();
    for (Gap gap : gaps) {
      if (gap.partition < moved.length) {
        moved[gap.partition] = Math.max(moved[gap.partition], gap.to);
      }
    }
    return moved;
  }
}
