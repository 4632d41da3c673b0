package io.tidemark.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where compaction has removed records that an upsert source had not read. The record that replaced
 * such a one was in the log by then, and must not take values from a row that is older than the
 * hole.
 */
public record LogHoles(List<Hole> holes) {
  public static final LogHoles NONE = new LogHoles(List.of());

  /**
   * The offsets from the first removed record up to where the log then ended.
   *
   * @param wholeSinceMillis later than the times of the records before it
   */
  public record Hole(int partition, long from, long to, long wholeSinceMillis) {}

  /** Returns the holes of both. One that begins within another only extends that. */
  public LogHoles plus(LogHoles more) {
    if (more.holes.isEmpty()) {
      return this;
    }
    List<Hole> all = new ArrayList<>();
    for (Hole hole :
        Stream.concat(holes.stream(), more.holes.stream())
            .sorted(Comparator.comparingInt(Hole::partition).thenComparingLong(Hole::from))
            .toList()) {
      Hole last = all.isEmpty() ? null : all.getLast();
      if (last != null && last.partition == hole.partition && hole.from < last.to) {
        all.set(
            all.size() - 1,
            new Hole(last.partition, last.from, Math.max(last.to, hole.to), last.wholeSinceMillis));
      } else {
        all.add(hole);
      }
    }
    return new LogHoles(all);
  }

  /** Returns those that still matter to a source at these offsets. */
  public LogHoles after(long[] offsets) {
    return new LogHoles(
        holes.stream()
            .filter(hole -> hole.partition >= offsets.length || hole.to > offsets[hole.partition])
            .toList());
  }

  /** Returns a record's {@link Upserts#WHOLE_SINCE_MILLIS}. */
  public long wholeSinceMillis(int partition, long offset) {
    for (Hole hole : holes) {
      if (hole.partition == partition && hole.from <= offset && offset < hole.to) {
        return hole.wholeSinceMillis;
      }
    }
    return Long.MIN_VALUE;
  }
}
