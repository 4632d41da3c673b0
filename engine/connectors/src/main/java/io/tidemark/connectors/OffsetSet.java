package io.tidemark.connectors;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.plan.source.SourceGaps.Gap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Some offsets of a log's partitions. It does not change once it is made. */
public final class OffsetSet {
  public static final OffsetSet NONE = new OffsetSet();

  private final SortedMap<Integer, RangeSet<Long>> partitions = new TreeMap<>();

  private OffsetSet() {}

  public static OffsetSet of(List<Gap> gaps) {
    OffsetSet set = new OffsetSet();
    for (Gap gap : gaps) {
      set.partitions
          .computeIfAbsent(gap.partition(), _ -> TreeRangeSet.create())
          .add(Range.closedOpen(gap.from(), Math.max(gap.from(), gap.to())));
    }
    return set;
  }

  public OffsetSet without(OffsetSet other) {
    OffsetSet rest = of(gaps());
    rest.partitions.forEach((partition, own) ->
        own.removeAll(other.partitions.getOrDefault(partition, TreeRangeSet.create())));
    return rest;
  }

  /** Returns the first offset, at or after this one, that it does not have. */
  public long past(int partition, long offset) {
    RangeSet<Long> own = partitions.get(partition);
    Range<Long> around = own == null ? null : own.rangeContaining(offset);
    return around == null ? offset : around.upperEndpoint();
  }

  /** Returns its offsets in their order, in as few stretches as can be. */
  public List<Gap> gaps() {
    return partitions.entrySet().stream()
        .flatMap(each ->
            each.getValue().asRanges().stream()
                .map(range -> new Gap(each.getKey(), range.lowerEndpoint(), range.upperEndpoint())))
        .toList();
  }
}
