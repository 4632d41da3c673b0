package io.tidemark.coordinator.cuts;

import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Cut cuts} that the sources have yet to pass, by their numbers. A partition that
 * some offsets lack counts as being at 0, since it was added later.
 *
 * <p>Its memory is bounded. A long backlog keeps only the numbers that a power of two divides, so
 * that sources which are thinned out apart still have cuts in common.
 */
public final class Cuts {
  /** Stands for no cut, and is less than the number of any. */
  public static final long NONE = -1;

  /** Stands for a cut that is yet to be taken, and is more than the number of any. */
  public static final long FUTURE = Long.MAX_VALUE;

  private static final int MOST_OFFSETS = 1 << 19;
  private static final int OFFSETS_PER_STRETCH = 12;
  private static final int LEAST_STRETCHES = 32;
  private static final int MOST_STRETCHES = 4096;

  private final SortedMap<RelationId, NavigableMap<Long, Stretch>> sources = new TreeMap<>();
  private long lastNumber;

  /**
   * The cuts from one number to another, in which a log ended at the same place. A log only grows,
   * so that holds for the cuts between them too, whether it answered or not.
   */
  public record Stretch(long first, long last, Cut.LogEnd end) {}

  /** All that a snapshot keeps. */
  public record Image(long lastNumber, SortedMap<RelationId, List<Stretch>> sources) {
    public static final Image EMPTY = new Image(0, new TreeMap<>());
  }

  public Cuts(Image image) {
    lastNumber = image.lastNumber;
    image.sources.forEach((source, stretches) -> {
      NavigableMap<Long, Stretch> own = new TreeMap<>();
      stretches.forEach(stretch -> own.put(stretch.first, stretch));
      sources.put(source, own);
    });
  }

  public Image image() {
    SortedMap<RelationId, List<Stretch>> all = new TreeMap<>();
    sources.forEach((source, stretches) -> all.put(source, List.copyOf(stretches.values())));
    return new Image(lastNumber, all);
  }

  /** Returns the number of the latest cut, or 0. */
  public long lastNumber() {
    return lastNumber;
  }

  /** Adds a cut whose number is the highest so far. */
  public void add(Cut cut) {
    cut.logs().keySet().forEach(source -> sources.computeIfAbsent(source, _ -> new TreeMap<>()));
    cut.logs().forEach((source, end) -> add(cut.number(), source, end));
  }

  /** Adds one source's end to a cut, which is later than all that have that source. */
  void add(long number, RelationId source, Cut.LogEnd end) {
    lastNumber = Math.max(lastNumber, number);
    NavigableMap<Long, Stretch> stretches = sources.computeIfAbsent(source, _ -> new TreeMap<>());
    // An end that the log has lost may never be reached.
    while (!stretches.isEmpty() && !follows(end, stretches.lastEntry().getValue().end)) {
      stretches.pollLastEntry();
    }
    Stretch last = stretches.isEmpty() ? null : stretches.lastEntry().getValue();
    Stretch next =
        last != null && Arrays.equals(last.end.offsets(), end.offsets())
            ? new Stretch(last.first, number, last.end)
            : new Stretch(number, number, end);
    stretches.put(next.first, next);
    int most =
        Math.clamp(
            MOST_OFFSETS / sources.size() / (end.offsets().length + OFFSETS_PER_STRETCH),
            LEAST_STRETCHES,
            MOST_STRETCHES);
    if (stretches.size() > most) {
      thin(stretches, most * 3 / 4);
    }
  }

  private static boolean follows(Cut.LogEnd later, Cut.LogEnd earlier) {
    return later.identity().equals(earlier.identity())
        && covers(later.offsets(), earlier.offsets());
  }

  private static void thin(NavigableMap<Long, Stretch> stretches, int size) {
    Collection<Stretch> inner =
        stretches.subMap(stretches.firstKey(), false, stretches.lastKey(), false).values();
    for (long stride = 2; stretches.size() > size; stride *= 2) {
      long step = stride;
      inner.removeIf(stretch -> stretch.last / step * step < stretch.first);
    }
  }

  /** Forgets all other sources, and the cuts before the last that each has reached for good. */
  public void retain(Set<RelationId> kept, Map<RelationId, SourceProgress> committed) {
    sources.keySet().retainAll(kept);
    sources.forEach((source, stretches) -> {
      SourceProgress progress = committed.get(source);
      Stretch reached = progress == null ? null : lastReached(source, progress);
      if (reached != null) {
        stretches.headMap(reached.first).clear();
      }
    });
  }

  /** Returns the last cut of which a source has read all events, or {@link #NONE}. */
  public long reached(RelationId source, SourceProgress progress) {
    Stretch reached = lastReached(source, progress);
    return reached == null ? NONE : reached.last;
  }

  /** Returns the first cut that holds all events which a source has read, or {@link #FUTURE}. */
  public long holding(RelationId source, SourceProgress progress) {
    for (Stretch stretch : of(source).values()) {
      if (stretch.end.identity().equals(progress.identity())
          && covers(stretch.end.offsets(), progress.offsets())) {
        return stretch.first;
      }
    }
    return FUTURE;
  }

  /** Returns where a source's log ended in a cut, if that is known. Do not change the array. */
  public long @Nullable [] endsAt(RelationId source, long number) {
    Stretch stretch = stretchAt(source, number);
    return stretch == null ? null : stretch.end.offsets();
  }

  /** Returns the first cut at or after a number that has all these sources, or {@link #FUTURE}. */
  public long firstWith(Collection<RelationId> together, long number) {
    long at = number;
    for (long tried = NONE - 1; tried != at && at != FUTURE; ) {
      tried = at;
      for (RelationId source : together) {
        if (stretchAt(source, at) == null) {
          Long next = of(source).ceilingKey(at);
          at = next == null ? FUTURE : next;
        }
      }
    }
    return at;
  }

  /**
   * Returns the next cut that has all these sources, or {@link #FUTURE}. It leaves out those in
   * which all are known to end as they did in this one.
   */
  public long after(Collection<RelationId> together, long number) {
    long sameUntil = FUTURE;
    for (RelationId source : together) {
      Stretch stretch = stretchAt(source, number);
      sameUntil = Math.min(sameUntil, stretch == null ? number : stretch.last);
    }
    return sameUntil == FUTURE ? FUTURE : firstWith(together, sameUntil + 1);
  }

  private @Nullable Stretch lastReached(RelationId source, SourceProgress progress) {
    Stretch reached = null;
    for (Stretch stretch : of(source).values()) {
      if (!stretch.end.identity().equals(progress.identity())
          || !covers(progress.offsets(), stretch.end.offsets())) {
        break;
      }
      reached = stretch;
    }
    return reached;
  }

  private @Nullable Stretch stretchAt(RelationId source, long number) {
    Map.Entry<Long, Stretch> entry = of(source).floorEntry(number);
    return entry != null && entry.getValue().last >= number ? entry.getValue() : null;
  }

  private NavigableMap<Long, Stretch> of(RelationId source) {
    NavigableMap<Long, Stretch> stretches = sources.get(source);
    return stretches == null ? new TreeMap<>() : stretches;
  }

  private static boolean covers(long[] these, long[] those) {
    for (int p = 0; p < those.length; p++) {
      if (those[p] > (p < these.length ? these[p] : 0)) {
        return false;
      }
    }
    return true;
  }
}
