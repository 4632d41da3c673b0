package io.tidemark.protocol;

import io.tidemark.types.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker knows the coordinators' log to have recorded. A log that lacks any of it is an old
 * copy, or goes on from one.
 *
 * @param generation the newest that the worker has entered
 * @param generationId as in {@link Lineage#ids}
 * @param committed an epoch that had committed when its generation ended, or has by now
 * @param keptEpoch the newest commit that it would still know of after a restart
 * @param originEpoch as in {@link Lineage#originEpoch}
 * @param lastingId as in {@link Lineage#lastingId}
 */
public record KnownHistory(
    long generation,
    long generationId,
    Stamp committed,
    long keptEpoch,
    @Nullable Long originEpoch,
    long lastingId) {
  /** What a worker with an empty folder knows. */
  public static final KnownHistory NONE =
      new KnownHistory(0, Lineage.NO_ID, Stamp.ORIGIN, 0, null, Lineage.NO_ID);

  /** Adds that a generation has begun. */
  public KnownHistory entering(long number, long id) {
    return number > generation
        ? new KnownHistory(number, id, committed, keptEpoch, originEpoch, lastingId)
        : this;
  }

  /** Adds that an epoch has committed. */
  public KnownHistory committing(Stamp stamp) {
    return stamp.epoch() > committed.epoch()
        ? new KnownHistory(generation, generationId, stamp, keptEpoch, originEpoch, lastingId)
        : this;
  }

  /** Adds that a commit is noted on the disk. */
  public KnownHistory keeping(long epoch) {
    return new KnownHistory(
        generation, generationId, committed, Math.max(keptEpoch, epoch), originEpoch, lastingId);
  }

  /** Tells whether this is surely another cluster's history, and no old or new part of that one. */
  public boolean beganApartFrom(Lineage lineage) {
    Long theirs = lineage.originEpoch();
    return originEpoch != null && theirs != null && !originEpoch.equals(theirs);
  }

  /**
   * Tells whether this history has another lasting id. A log draws one only once its workers have
   * agreed with it, so an old copy beside newer workers has the same id or none.
   */
  public boolean wasNamedApartFrom(Lineage lineage) {
    long theirs = lineage.lastingId();
    return lastingId != Lineage.NO_ID && theirs != Lineage.NO_ID && lastingId != theirs;
  }

  /**
   * Adds what follows from a replica's epochs having been sealed, the first of which is committed.
   */
  public KnownHistory sealing(List<Stamp> epochs) {
    Stamp head = epochs.getLast();
    Stamp settled = epochs.get(Math.max(0, epochs.size() - 1 - Timings.EPOCHS_IN_FLIGHT));
    return entering(head.generation(), Lineage.NO_ID)
        .committing(new Stamp(head.generation(), settled.epoch()));
  }

  @Override
  public String toString() {
    return "generation %d and the commit of epoch %d".formatted(generation, committed.epoch());
  }
}
