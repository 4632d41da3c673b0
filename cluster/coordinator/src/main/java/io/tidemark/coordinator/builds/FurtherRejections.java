package io.tidemark.coordinator.builds;

import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.RejectedOffsets.Cut;
import io.tidemark.plan.source.RejectedOffsets.Span;
import io.tidemark.plan.source.RejectedOffsets.Tally;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether one source of a log has rejected events that another has accepted. Their lists join
 * scattered rejections into spans, so the answer can also be that neither is certain.
 */
final class FurtherRejections {
  private FurtherRejections() {}

  /**
   * Returns the partitions in which that is certain between some offsets, since the fewest that the
   * one can have in a range are more than the most that the other can.
   */
  static List<Integer> of(RejectedOffsets fresh, RejectedOffsets old, long[] from, long[] to) {
    return ranges(from, to).filter(all -> exceeds(fresh, old, all)).map(Range::partition).toList();
  }

  /** Returns the partitions in which it cannot be ruled out. */
  static List<Integer> possible(
      RejectedOffsets fresh, RejectedOffsets old, long[] from, long[] to) {
    Optional<Tally> own = tallyFrom(fresh, from);
    if (own.isPresent() && own.equals(tallyFrom(old, from))) {
      return List.of();
    }
    return ranges(from, to)
        .filter(all -> !isRuledOut(fresh, old, all))
        .map(Range::partition)
        .toList();
  }

  private static Stream<Range> ranges(long[] from, long[] to) {
    return IntStream.range(0, to.length)
        .mapToObj(p -> new Range(p, p < from.length ? from[p] : 0, to[p]));
  }

  /** Returns the tally of all rejections from a view's start on, if the list tells it. */
  private static Optional<Tally> tallyFrom(RejectedOffsets list, long[] from) {
    if (!list.isListed()) {
      return Optional.empty();
    }
    return Arrays.equals(list.knownFrom(from, from), from)
        ? Optional.of(list.tallyFrom(from, from))
        : list.cutAt(Cut.keyOf(from)).map(Cut::unmet).map(cut -> list.tally().plus(cut.negated()));
  }

  /** Each span must lie where the old source has rejected everything, or just the same events. */
  private static boolean isRuledOut(RejectedOffsets fresh, RejectedOffsets old, Range all) {
    List<Span> both = Stream.concat(fresh.spans().stream(), old.spans().stream()).toList();
    return (all.size() == 0 || !all.isUnlisted(fresh))
        && fresh.spans().stream()
            .map(all::within)
            .filter(part -> part.size() > 0)
            .allMatch(part -> {
              Range whole = part.widenedBy(both);
              return part.isFull(old) || whole.tally(fresh).equals(whole.tally(old));
            });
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

    /** Returns the least range around this one that cuts through none of the spans. */
    Range widenedBy(List<Span> spans) {
      Range wider = this;
      for (Span span : spans) {
        if (wider.within(span).size() > 0) {
          wider =
              new Range(
                  partition, Math.min(wider.from, span.from()), Math.max(wider.to, span.to()));
        }
      }
      return wider.equals(this) ? this : wider.widenedBy(spans);
    }

    Tally tally(RejectedOffsets list) {
      return list.spans().stream()
          .filter(span -> within(span).size() > 0)
          .map(Span::tally)
          .reduce(Tally.ZERO, Tally::plus);
    }

    boolean isFull(RejectedOffsets list) {
      return list.spans().stream().anyMatch(span -> span.isFull() && within(span).equals(this));
    }

    boolean isUnlisted(RejectedOffsets list) {
      return partition < list.listedFrom().size() && from < list.listedFrom().get(partition);
    }

    long most(RejectedOffsets list) {
      return (isUnlisted(list) ? list.unlisted() : 0)
          + list.spans().stream()
              .mapToLong(span -> Math.min(span.tally().count(), within(span).size()))
              .sum();
    }

    private long size() {
      return Math.max(0, to - from);
    }
  }
}
