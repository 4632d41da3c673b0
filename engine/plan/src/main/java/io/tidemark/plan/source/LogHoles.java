package io.tidemark.plan.source;

import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where compaction or retention has removed records that an upsert source had not read. A record
 * that may be the next one of such a record's key must not take values from a row that is older
 * than the hole.
 *
 * @param compacted whether any reader of the source, of upserts or not, has ever met compaction
 * @param latestMillis the greatest time of a record that an upsert source has fetched, or 0
 * @param firstReads at most one for each partition, in their order
 * @param droppedLargeValues whether a replay has ever given an added column its default, for a
 *     value that a wider type might hold
 * @param notes what else its decoders have done, or null for nothing
 */
public record LogHoles(
    List<Hole> holes,
    boolean compacted,
    long latestMillis,
    List<FirstRead> firstReads,
    boolean droppedLargeValues,
    @Nullable DecodingNotes notes) {
  public static final LogHoles NONE = new LogHoles(List.of());
  public static final LogHoles COMPACTED = new LogHoles(List.of(), true, 0, List.of());
  public static final LogHoles OF_LARGE_VALUES =
      new LogHoles(List.of(), false, 0, List.of(), true, null);

  public LogHoles(
      List<Hole> holes, boolean compacted, long latestMillis, List<FirstRead> firstReads) {
    this(holes, compacted, latestMillis, firstReads, false, null);
  }

  public LogHoles(List<Hole> holes) {
    this(holes, false, 0, List.of());
  }

  public LogHoles(FirstRead firstRead) {
    this(List.of(), false, 0, List.of(firstRead));
  }

  /**
   * The part of a partition that was there when reading began.
   *
   * @param cleanBefore the gaps before this offset hide no successor of a record that was read. It
   *     is {@link #UNSURVEYED} until the first gap is met.
   * @param deletesBefore no survey has seen a delete at or after this offset
   * @param deletes those that the first survey saw, or null
   */
  public record FirstRead(
      int partition,
      long from,
      long to,
      long cleanBefore,
      long deletesBefore,
      @Nullable Deletes deletes) {
    public static final long UNSURVEYED = Long.MAX_VALUE;

    public FirstRead(int partition, long from, long to, long cleanBefore) {
      this(partition, from, to, cleanBefore, 0, null);
    }

    private FirstRead plus(FirstRead other) {
      return new FirstRead(
          partition,
          Math.min(from, other.from),
          Math.max(to, other.to),
          Math.min(cleanBefore, other.cleanBefore),
          Math.max(deletesBefore, other.deletesBefore),
          deletes == null ? other.deletes : deletes);
    }
  }

  /**
   * A digest of the deletes between two offsets, by which another reader can tell that all of them
   * are still there.
   */
  public record Deletes(long from, long to, long checksum) {}

  /**
   * The offsets from the first removed record up to where the log then ended. After retention there
   * is no end, since a key's next record may come at any time.
   *
   * @param wholeSinceMillis later than the times of the records before it
   */
  public record Hole(int partition, long from, long to, long wholeSinceMillis) {
    /**
     * The time of a hole from before the first read, which rows of its own partition never precede.
     */
    public static final long BEFORE_READING = Long.MIN_VALUE + 1;

    /** The time of a hole in which no row gives values. */
    public static final long AFTER_ALL_ROWS = Long.MAX_VALUE - 1;

    private static final long UNDATED = Long.MAX_VALUE;

    /** Returns the hole before an offset at which reading begins, or begins again. */
    public static Hole beforeStart(int partition, long offset) {
      return new Hole(partition, offset, Long.MAX_VALUE, BEFORE_READING);
    }

    /** Returns the hole before an offset, whose time the next fetch will tell. */
    public static Hole ofRetention(int partition, long offset) {
      return new Hole(partition, offset, Long.MAX_VALUE, UNDATED);
    }

    private boolean isOfRetention() {
      return to == Long.MAX_VALUE && wholeSinceMillis > BEFORE_READING;
    }

    public boolean isUndated() {
      return wholeSinceMillis == UNDATED;
    }

    private boolean makesNeedless(Hole other, long position) {
      if (partition != other.partition || isUndated()) {
        return false;
      }
      return other.isUndated()
          ? from >= other.from && to == other.to && wholeSinceMillis > BEFORE_READING
          : from <= Math.max(other.from, position)
              && to >= other.to
              && wholeSinceMillis >= other.wholeSinceMillis;
    }
  }

  /** Returns the holes of both. */
  public LogHoles plus(LogHoles more) {
    return new LogHoles(
        more.holes.isEmpty()
            ? holes
            : needed(Stream.concat(holes.stream(), more.holes.stream()), new long[0]),
        compacted || more.compacted,
        Math.max(latestMillis, more.latestMillis),
        more.firstReads.isEmpty()
            ? firstReads
            : List.copyOf(
                Stream.concat(firstReads.stream(), more.firstReads.stream())
                    .collect(
                        toMap(FirstRead::partition, read -> read, FirstRead::plus, TreeMap::new))
                    .values()),
        droppedLargeValues || more.droppedLargeValues,
        DecodingNotes.sum(notes, more.notes));
  }

  /** Returns those that still matter to a source at these offsets. */
  public LogHoles after(long[] offsets) {
    return new LogHoles(
        needed(holes.stream(), offsets),
        compacted,
        latestMillis,
        firstReads.stream().filter(read -> read.to > position(offsets, read.partition)).toList(),
        droppedLargeValues,
        notes);
  }

  /** Returns only what holds for the whole source, and for good. */
  public LogHoles lasting() {
    return new LogHoles(List.of(), compacted, 0, List.of(), droppedLargeValues, notes);
  }

  public LogHoles noting(DecodingNotes more) {
    return more.equals(DecodingNotes.NONE)
        ? this
        : plus(new LogHoles(List.of(), false, 0, List.of(), false, more));
  }

  public @Nullable FirstRead firstReadOf(int partition) {
    return firstReads.stream().filter(read -> read.partition == partition).findAny().orElse(null);
  }

  private static long position(long[] offsets, int partition) {
    return partition < offsets.length ? offsets[partition] : 0;
  }

  /**
   * Returns those that matter to one partition. Its keys may have lost records to retention in the
   * partitions that they come from.
   */
  public LogHoles in(int partition) {
    return holes.isEmpty()
        ? this
        : new LogHoles(
            holes.stream()
                .filter(hole -> hole.partition == partition || hole.isOfRetention())
                .map(hole ->
                    hole.partition == partition
                        ? hole
                        : new Hole(partition, 0, Long.MAX_VALUE, Hole.BEFORE_READING))
                .distinct()
                .toList());
  }

  private static List<Hole> needed(Stream<Hole> holes, long[] offsets) {
    SortedMap<Integer, List<Hole>> byPartition = new TreeMap<>();
    holes
        .distinct()
        .sorted(Comparator.comparingLong(Hole::from).thenComparingLong(Hole::to))
        .forEach(hole -> {
          long position = position(offsets, hole.partition);
          List<Hole> kept = byPartition.computeIfAbsent(hole.partition, _ -> new ArrayList<>());
          if (hole.to > position
              && kept.stream().noneMatch(other -> other.makesNeedless(hole, position))) {
            kept.removeIf(other -> hole.makesNeedless(other, position));
            kept.add(hole);
          }
        });
    return byPartition.values().stream().flatMap(List::stream).toList();
  }

  /** Returns a record's {@link io.tidemark.plan.catalog.Upserts#WHOLE_SINCE_MILLIS}. */
  public long wholeSinceMillis(int partition, long offset) {
    long millis = Long.MIN_VALUE;
    for (Hole hole : holes) {
      if (hole.partition == partition && hole.from <= offset && offset < hole.to) {
        millis = Math.max(millis, hole.wholeSinceMillis);
      }
    }
    return millis;
  }
}
