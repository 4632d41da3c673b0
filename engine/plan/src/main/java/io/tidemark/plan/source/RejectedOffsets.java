package io.tidemark.plan.source;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which events a source has rejected, in a bounded size. A replay keeps to this, so that an event
 * counts for all views or for none, whatever columns, schemas or release it is read with later.
 * Spans are joined when there are too many, and then tell only whether a replay has rejected the
 * same events in them.
 *
 * @param spans in order, and without overlaps
 * @param listedFrom by partition, the offset before which only a number of rejections is known
 * @param unlisted that number
 * @param cuts one for each place after the origins at which a view starts
 */
public record RejectedOffsets(
    List<Span> spans, List<Long> listedFrom, long unlisted, List<Cut> cuts) {
  public static final RejectedOffsets NONE =
      new RejectedOffsets(List.of(), List.of(), 0, List.of());

  private static final int MAX_SPANS = 64;
  private static final Comparator<Span> ORDER =
      Comparator.comparingInt(Span::partition).thenComparingLong(Span::from);

  /** What a source has made of an event. */
  public enum Verdict {
    UNKNOWN,
    ACCEPTED,
    REJECTED
  }

  /** A number of events, and the sum of a hash of each one's place. */
  public record Tally(long count, long checksum) {
    public static final Tally ZERO = new Tally(0, 0);

    /** The hash is stored, so it must never change. */
    static Tally of(int partition, long offset) {
      long bits = (offset + 1 + ((long) partition << 44)) * 0x9E3779B97F4A7C15L;
      bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
      return new Tally(1, bits ^ (bits >>> 27));
    }

    public Tally plus(Tally other) {
      return new Tally(count + other.count, checksum + other.checksum);
    }

    public Tally negated() {
      return new Tally(-count, -checksum);
    }
  }

  /**
   * The rejections from one offset up to but not including another.
   *
   * @param doubtful whether they may be those of an earlier source of the same name
   */
  public record Span(int partition, long from, long to, Tally tally, boolean doubtful) {
    public boolean isFull() {
      return tally.count == to - from;
    }

    private Span join(Span later) {
      boolean repeats = isFull() && later.isFull() && later.to <= to;
      return new Span(
          partition,
          from,
          Math.max(to, later.to),
          repeats ? tally : tally.plus(later.tally),
          doubtful || later.doubtful);
    }
  }

  /**
   * The rejections that a view which starts at some offsets does not meet. The spans cannot tell
   * them once one reaches across those offsets.
   *
   * @param start see {@link #keyOf}
   * @param unmet null if two views that start there have judged events differently
   */
  public record Cut(long start, @Nullable Tally unmet) {
    /** Returns a hash of some offsets, which stays the same when partitions are added. */
    public static long keyOf(long[] offsets) {
      return IntStream.range(0, offsets.length)
          .filter(p -> offsets[p] > 0)
          .mapToLong(p -> Tally.of(p, offsets[p]).checksum)
          .sum();
    }

    private Cut plus(Cut other) {
      return new Cut(start, unmet == null || other.unmet == null ? null : unmet.plus(other.unmet));
    }
  }

  /** Gathers any number of rejections, in any order. */
  public static final class Collector {
    private static final int MAX_WAITING = 4096;

    private final Map<Long, long[]> starts = new TreeMap<>();
    private final Map<Long, Cut> cuts = new TreeMap<>();
    private List<Span> spans = new ArrayList<>();

    public Collector() {}

    /** Makes one that also cuts at the starts of some views. */
    public Collector(List<long[]> viewStarts) {
      viewStarts.forEach(start -> starts.put(Cut.keyOf(start), start));
      starts.keySet().forEach(key -> cuts.put(key, new Cut(key, Tally.ZERO)));
    }

    public void add(int partition, long offset) {
      starts.forEach((key, start) -> {
        if (partition < start.length && offset < start[partition]) {
          cuts.merge(key, new Cut(key, Tally.of(partition, offset)), Cut::plus);
        }
      });
      spans.add(new Span(partition, offset, offset + 1, Tally.of(partition, offset), false));
      if (spans.size() % MAX_WAITING == 0) {
        spans = joined(spans);
      }
    }

    public RejectedOffsets result() {
      return spans.isEmpty()
          ? NONE
          : new RejectedOffsets(joined(spans), List.of(), 0, List.copyOf(cuts.values()));
    }
  }

  /** Returns the list of a source that has rejected so many events before some offsets. */
  public static RejectedOffsets unlisted(long[] offsets, long count) {
    return new RejectedOffsets(
        List.of(), LongStream.of(offsets).boxed().toList(), count, List.of());
  }

  /** Returns the rejections of both lists. */
  public RejectedOffsets plus(RejectedOffsets more) {
    return more.equals(NONE)
        ? this
        : new RejectedOffsets(
            joined(Stream.concat(spans.stream(), more.spans.stream()).toList()),
            isListed() ? more.listedFrom : listedFrom,
            unlisted + more.unlisted,
            List.copyOf(
                Stream.concat(cuts.stream(), more.cuts.stream())
                    .collect(toMap(Cut::start, cut -> cut, Cut::plus, TreeMap::new))
                    .values()));
  }

  public RejectedOffsets withCuts(List<Cut> others) {
    return new RejectedOffsets(spans, listedFrom, unlisted, others);
  }

  public Optional<Cut> cutAt(long start) {
    return cuts.stream().filter(cut -> cut.start == start).findFirst();
  }

  /** Returns the spans before some offsets, as ones that a replay checks but does not follow. */
  public RejectedOffsets doubtfulBefore(long[] offsets) {
    return new RejectedOffsets(
        spans.stream()
            .filter(span -> span.partition < offsets.length && span.from < offsets[span.partition])
            .map(span -> new Span(span.partition, span.from, span.to, span.tally, true))
            .toList(),
        listedFrom,
        unlisted,
        cuts);
  }

  /** Returns whether the spans have all of the rejections. */
  public boolean isListed() {
    return listedFrom.isEmpty();
  }

  public long count() {
    return unlisted + spans.stream().mapToLong(span -> span.tally.count).sum();
  }

  /** Returns the verdict on an event that the source has read. */
  public Verdict verdictOn(int partition, long offset) {
    if (offset < listedFrom(partition)) {
      return Verdict.UNKNOWN;
    }
    int low = 0;
    int high = spans.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Span span = spans.get(middle);
      if (span.partition < partition || (span.partition == partition && span.to <= offset)) {
        low = middle + 1;
      } else if (span.partition > partition || span.from > offset) {
        high = middle;
      } else {
        return span.isFull() && !span.doubtful ? Verdict.REJECTED : Verdict.UNKNOWN;
      }
    }
    return Verdict.ACCEPTED;
  }

  /** Returns whether all of a stretch of offsets are known to have been accepted. */
  public boolean acceptsAll(int partition, long from, long to) {
    return from >= listedFrom(partition)
        && spans.stream()
            .noneMatch(span -> span.partition == partition && span.from < to && span.to > from);
  }

  /** Returns what one rejection adds to {@link #tallyFrom}. */
  public Tally tallyOf(int partition, long offset) {
    return offset < listedFrom(partition) ? new Tally(1, 0) : Tally.of(partition, offset);
  }

  /** Returns the first offsets, from a replay's starts on, after which the tally is known. */
  public long[] knownFrom(long[] starts, long[] origins) {
    long[] from = starts.clone();
    if (unlisted > 0 && !isWhole(starts, origins)) {
      IntStream.range(0, from.length).forEach(p -> from[p] = Math.max(from[p], listedFrom(p)));
    }
    for (Span span : spans) {
      if (span.partition < from.length && span.from < from[span.partition]) {
        from[span.partition] = Math.max(from[span.partition], span.to);
      }
    }
    return from;
  }

  /** Returns the tally of those that are known to lie in a gap. */
  public Tally tallyWithin(SourceGaps.Gap gap) {
    Tally sum = Tally.ZERO;
    for (Span span : spans) {
      long from = Math.max(span.from, gap.from());
      long to = span.partition == gap.partition() ? Math.min(span.to, gap.to()) : from;
      if (to - from == span.to - span.from) {
        sum = sum.plus(span.tally);
      } else if (span.isFull()) {
        for (long offset = from; offset < to; offset++) {
          sum = sum.plus(Tally.of(span.partition, offset));
        }
      }
    }
    return sum;
  }

  /** Returns the tally of all rejections. */
  public Tally tally() {
    return tallyFrom(new long[0], new long[0]);
  }

  /** Returns the tally of the rejections from offsets on that {@link #knownFrom} gave. */
  public Tally tallyFrom(long[] from, long[] origins) {
    return spans.stream()
        .filter(span -> span.partition >= from.length || span.from >= from[span.partition])
        .map(Span::tally)
        .reduce(new Tally(isWhole(from, origins) ? unlisted : 0, 0), Tally::plus);
  }

  /**
   * Returns the same for offsets that an earlier list gave, when the source had read up to {@code
   * readBefore}. Spans may have been joined across them since, so what lies before them is taken
   * from that list. Only where the source had yet to reach them can more have come to lie there.
   */
  public Tally tallyFrom(long[] from, long[] origins, RejectedOffsets earlier, long[] readBefore) {
    Predicate<Span> wasReached =
        span ->
            span.partition < Math.min(from.length, readBefore.length)
                && from[span.partition] <= readBefore[span.partition];
    return tallyFrom(from, origins)
        .plus(tallyBefore(from, wasReached))
        .plus(earlier.tallyBefore(from, wasReached).negated());
  }

  private Tally tallyBefore(long[] offsets, Predicate<Span> among) {
    return spans.stream()
        .filter(among.and(span -> span.from < offsets[span.partition]))
        .map(Span::tally)
        .reduce(Tally.ZERO, Tally::plus);
  }

  /** Returns whether a replay from these starts reads all that the source has. */
  public static boolean isWhole(long[] starts, long[] origins) {
    return IntStream.range(0, Math.min(starts.length, origins.length))
        .allMatch(p -> starts[p] <= origins[p]);
  }

  private long listedFrom(int partition) {
    return partition < listedFrom.size() ? listedFrom.get(partition) : 0;
  }

  /** Joins the spans that overlap or form a run, and then the closest until few enough are left. */
  private static List<Span> joined(List<Span> some) {
    List<Span> spans = new ArrayList<>();
    for (Span span : some.stream().sorted(ORDER.thenComparingLong(span -> -span.to)).toList()) {
      Span last = spans.isEmpty() ? null : spans.getLast();
      if (last != null
          && last.partition == span.partition
          && (span.from < last.to || (span.from == last.to && last.isFull() && span.isFull()))) {
        spans.set(spans.size() - 1, last.join(span));
      } else {
        spans.add(span);
      }
    }
    IntStream.range(1, spans.size())
        .filter(i -> spans.get(i - 1).partition == spans.get(i).partition)
        .boxed()
        .sorted(Comparator.comparingLong(i -> spans.get(i).from - spans.get(i - 1).to))
        .limit(Math.max(0, spans.size() - MAX_SPANS))
        .sorted(Comparator.reverseOrder())
        .toList()
        .forEach(i -> spans.set(i - 1, spans.get(i - 1).join(spans.remove((int) i))));
    return spans;
  }
}
