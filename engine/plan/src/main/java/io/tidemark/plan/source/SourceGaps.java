package io.tidemark.plan.source;

import java.util.List;
import java.util.stream.Stream;

/**
 * The events that an operator has chosen to let a source go on without.
 *
 * @param gaps offsets that were not read at all
 * @param acceptedMillis the wall time of the latest such choice, or 0
 * @param compacted offsets that were read after compaction may have removed deletes from them
 */
public record SourceGaps(List<Gap> gaps, long acceptedMillis, List<Gap> compacted) {
  public static final SourceGaps NONE = new SourceGaps(List.of(), 0, List.of());

  /** The option that may {@link #SKIP} what a broker does not serve of an uncompacted topic. */
  public static final String MISSING_OFFSETS = "missing_offsets";

  public static final String SKIP = "skip";

  /** The offsets of a partition from {@code from} up to but not including {@code to}. */
  public record Gap(int partition, long from, long to) {}

  public SourceGaps then(SourceGaps later) {
    return new SourceGaps(
        both(gaps, later.gaps), later.acceptedMillis, both(compacted, later.compacted));
  }

  /** Returns the gaps of both kinds. */
  public List<Gap> all() {
    return both(gaps, compacted);
  }

  private static List<Gap> both(List<Gap> some, List<Gap> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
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
