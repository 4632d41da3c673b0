package io.tidemark.protocol;

import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;

/**
 * Where each generation took over from the one before. It tells, from a replica's newest stamp
 * alone, how much of that replica is committed history, whatever announcements the replica missed.
 *
 * @param starts each generation that began at a later epoch than its predecessor, with that epoch
 */
public record Lineage(List<Stamp> starts) {
  public static final Lineage NONE = new Lineage(List.of());

  /** A replica that slept through more recoveries than this is rebuilt. */
  private static final int REMEMBERED = 256;

  /** Adds a generation that goes on from the given committed epoch. */
  public Lineage then(long generation, long baseEpoch) {
    if (!starts.isEmpty() && starts.getLast().epoch() == baseEpoch) {
      return this;
    }
    List<Stamp> longer =
        new ArrayList<>(starts.subList(starts.size() < REMEMBERED ? 0 : 1, starts.size()));
    longer.add(new Stamp(generation, baseEpoch));
    return new Lineage(longer);
  }

  /**
   * Returns the epoch at which a generation that has ended was cut off, or 0 if that is forgotten.
   */
  long endOf(long generation) {
    long end = 0;
    for (Stamp start : starts) {
      if (start.generation() <= generation + 1) {
        end = start.epoch();
      }
    }
    return end;
  }
}
