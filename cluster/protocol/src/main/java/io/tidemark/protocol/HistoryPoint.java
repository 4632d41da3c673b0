package io.tidemark.protocol;

import io.tidemark.types.Stamp;

/**
 * Names a committed epoch for what may outlive it. Its number is not enough: a cluster that has
 * lost commits, with its coordinators or their disks, soon has higher ones.
 *
 * @param stamp the epoch, with a generation that had it
 * @param generationId see {@link Lineage#ids}
 */
public record HistoryPoint(Stamp stamp, long generationId) {
  public static final HistoryPoint ORIGIN = new HistoryPoint(Stamp.ORIGIN, Lineage.NO_ID);

  /** Stands in what release 0.4.0 has stored, which only its epoch can give away. */
  static final long UNKNOWN_GENERATION = -1;

  /** Returns whether it lies on the way to a cluster's latest placement and commit. */
  public boolean leadsTo(Placement placement, long latestEpoch) {
    return stamp.epoch() <= latestEpoch && fits(placement);
  }

  /** Returns whether it lies on the way to a placement, or anywhere in that one's generation. */
  public boolean fits(Placement placement) {
    Lineage lineage = placement.lineage();
    if (stamp.generation() == UNKNOWN_GENERATION) {
      return lineage.prehistory() == null || stamp.epoch() <= lineage.prehistory().lastEpoch();
    }
    return lineage.mayInclude(stamp.generation(), generationId) && placement.hasKept(stamp);
  }

  /** Returns whether it is certain to be of another history, however outdated the placement is. */
  public boolean contradicts(Placement placement) {
    return stamp.generation() <= placement.generation() && !fits(placement);
  }
}
