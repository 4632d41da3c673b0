package io.tidemark.protocol;

import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each generation took over from the one before. It tells, from a replica's newest stamp
 * alone, how much of that replica is committed history, whatever announcements the replica missed.
 *
 * @param starts each generation that began at a later epoch than its predecessor, with that epoch
 * @param ids a random number for each of the latest generations. A log that goes on from an old
 *     copy uses the same generation numbers as the history that it has lost, but not these.
 * @param lastingId stays the same for good, but a restored copy has another. Release 0.4.0 had
 *     none.
 * @param prehistory what there had been when it got that id
 */
public record Lineage(
    List<Stamp> starts,
    SortedMap<Long, Long> ids,
    long lastingId,
    @Nullable Prehistory prehistory) {
  public static final Lineage NONE =
      new Lineage(List.of(), Collections.emptySortedMap(), Lineage.NO_ID, null);

  /** The id of a generation that has none, or whose id is not known. */
  public static final long NO_ID = 0;

  /** A replica that slept through more recoveries than this is rebuilt. */
  private static final int REMEMBERED = 256;

  /**
   * What is kept for good of the history under release 0.4.0, whose sinks and backups have stored
   * nothing else by which to know it.
   */
  public record Prehistory(long lastEpoch, List<Long> generationIds) {}

  /** Adds a generation that goes on from the given committed epoch. */
  public Lineage then(long generation, long baseEpoch) {
    if (!starts.isEmpty() && starts.getLast().epoch() == baseEpoch) {
      return this;
    }
    List<Stamp> longer =
        new ArrayList<>(starts.subList(starts.size() < REMEMBERED ? 0 : 1, starts.size()));
    longer.add(new Stamp(generation, baseEpoch));
    return new Lineage(longer, ids, lastingId, prehistory);
  }

  /** Records the id of the newest generation. */
  public Lineage naming(long generation, long id) {
    if (id == NO_ID) {
      return this;
    }
    TreeMap<Long, Long> more = new TreeMap<>(ids);
    more.put(generation, id);
    if (more.size() > REMEMBERED) {
      more.pollFirstEntry();
    }
    return new Lineage(starts, more, lastingId, prehistory);
  }

  /** Takes the newest generation's id as the lasting one, unless it has one. */
  public Lineage withLastingId() {
    return lastingId != NO_ID || ids.isEmpty()
        ? this
        : new Lineage(
            starts,
            ids,
            idOf(ids.lastKey()),
            new Prehistory(starts.getLast().epoch(), List.copyOf(ids.values())));
  }

  /**
   * Returns the epoch from which the first generation went on, or null if that is forgotten. It is
   * zero unless the cluster was restored, and so tells a cluster from its restored copy.
   */
  public @Nullable Long originEpoch() {
    return starts.isEmpty() || starts.getFirst().generation() > 1
        ? null
        : starts.getFirst().epoch();
  }

  public long idOf(long generation) {
    return ids.getOrDefault(generation, NO_ID);
  }

  /** Returns false if the generation with this number and id is known to be another history's. */
  boolean mayInclude(long generation, long id) {
    return id == NO_ID
        || id == idOf(generation)
        || (ids.size() == REMEMBERED && generation < ids.firstKey());
  }

  boolean hasForgotten(long generation) {
    return !starts.isEmpty() && starts.getFirst().generation() > generation + 1;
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
