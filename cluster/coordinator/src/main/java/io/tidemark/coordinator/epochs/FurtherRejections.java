package io.tidemark.coordinator.epochs;

import io.tidemark.plan.RejectedOffsets;
import io.tidemark.plan.RejectedOffsets.Span;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells whether one source of a log has rejected events that another has accepted. Their lists join
 * scattered rejections into spans, so this compares the fewest that the one can have in a range
 * with the most that the other can.
 */
final class FurtherRejections {
  private FurtherRejections() {}

  /** Returns the partitions in which that is so between some offsets. */
  static List<Integer> of(RejectedOffsets fresh, RejectedOffsets old, long[] from, long[] to) {
    return IntStream.range(0, to.length)
        .filter(p -> exceeds(fresh, old, new Range(p, p < from.length ? from[p] : 0, to[p])))
        .boxed()
        .toList();
  }

  private static boolean exceeds(RejectedOffsets fresh, RejectedOffsets old, Range all) {
    return all.fewest(fresh) > all.most(old)
        || fresh.spans().stream()
            .map(all::within)
            .anyMatch(part -> part.fewest(fresh) > part.most(old));
  }

  private record Range(int partition, long from, long to) {
    Range within(Span span) {
      return span.partition() == partition
          ? new Range(partition, Math.max(from, span.from()), Math.min(to, span.to()))
          : new Range(partition, from, from);
    }

    long fewest(RejectedOffsets list) {
      return list.spans().stream()
          .filter(span -> !span.doubtful())
          .mapToLong(span ->
              Math.max(0, span.tally().count() - (span.to() - span.from() - within(span).size())))
          .sum();
    }

    long most(RejectedOffsets list) {
      boolean isUnlisted =
          partition < list.listedFrom().size() && from < list.listedFrom().get(partition);
      return (isUnlisted ? list.unlisted() : 0)
          + list.spans().stream()
              .mapToLong(span -> Math.min(span.tally().count(), within(span).size()))
              .sum();
    }

    private long size() {
      return Math.max(0, to - from);
    }
  }
}
