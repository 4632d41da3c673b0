package io.tidemark.protocol;

import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one round of uploads has added to a backup, and where the backup then stands. Manifests are
 * numbered without gaps, and never change.
 *
 * @param runMillis for how long the backup has run. Unlike the time of day it cannot jump, so
 *     {@code keep} goes by it.
 * @param oldest what only earlier points need may be deleted
 * @param newest this manifest's own point if it has {@code contents}, or else the last one before
 * @param chains one for each shard
 * @param contents null if some shard's pieces do not reach the round's epoch
 * @param loss the last one that was noticed
 * @param audited where the next leader goes on checking the objects
 */
@Stored("continuous-backup-manifest")
public record BackupManifest(
    int format,
    long number,
    Author author,
    long runMillis,
    @Nullable Point oldest,
    @Nullable Point newest,
    List<Chain> chains,
    List<BackupPiece> pieces,
    @Nullable Contents contents,
    @Nullable Loss loss,
    @Nullable Audited audited) {
  public static final int FORMAT = 1;

  /**
   * The cluster that wrote it, by a generation and its random id, which no other history has.
   *
   * @param takeovers how often the prefix has passed to a restored cluster
   * @param address how the writing backup spells the prefix
   * @param backup that backup's name, which release 0.4.0 did not record
   * @param lastingId see {@link Lineage#lastingId}
   */
  public record Author(
      long generation,
      long generationId,
      int takeovers,
      String address,
      @Nullable String backup,
      long lastingId) {
    /**
     * Returns whether it is a cluster with this lineage, though maybe in commits that it has lost.
     */
    public boolean isOf(Lineage lineage) {
      return isRememberedBy(lineage)
          || (lastingId != Lineage.NO_ID && lastingId == lineage.lastingId())
          || (lineage.prehistory() != null
              && lineage.prehistory().generationIds().contains(generationId));
    }

    public boolean isRememberedBy(Lineage lineage) {
      return lineage.idOf(generation) == generationId;
    }
  }

  /**
   * Says that the store has lost an object, which the points up to one may need.
   *
   * @param next the point after that, once there is one
   */
  public record Loss(Point upTo, String cause, @Nullable Point next) {}

  /**
   * How far the checks of the objects have got. Each goes from the newest manifest down.
   *
   * @param nextSought the manifest whose objects are next looked for
   * @param ofNewest for the objects that the newest point needs
   * @param ofOlder for the others
   */
  public record Audited(long nextSought, ReadBack ofNewest, ReadBack ofOlder) {
    public static final Audited NOTHING = new Audited(0, new ReadBack(0, ""), new ReadBack(0, ""));
  }

  /** Says that a manifest's objects have been read back up to a name. */
  public record ReadBack(long manifest, String lastObject) {}

  /**
   * An epoch that can be restored.
   *
   * @param number that of its manifest
   * @param timeMillis when it committed. It never falls from one point to the next.
   * @param firstNeeded it needs no manifest or other object with a lower number
   */
  public record Point(long number, long epoch, long timeMillis, long firstNeeded) {}

  /**
   * A shard's latest base, and the unbroken deltas after it.
   *
   * @param since the number of the manifest that was next when the base's upload began
   */
  public record Chain(long baseEpoch, Stamp head, long since, long baseBytes, long deltaBytes) {
    public static final Chain NONE = new Chain(0, Stamp.ORIGIN, 0, 0, 0);
  }

  /**
   * What the coordinators need of an epoch. Its catalog is stored apart, since it seldom changes.
   */
  public record Contents(CommittedEpoch epoch, BackupExtent catalog) {}

  /** Returns the point from which on none is known to lack an object, if there is one. */
  public @Nullable Point oldestWhole() {
    if (loss == null || oldest == null) {
      return oldest;
    }
    return loss.next == null || loss.next.number > oldest.number ? loss.next : oldest;
  }

  /** Returns the last commit of which the backup holds anything. */
  public HistoryPoint reach() {
    long epoch = newest == null ? 0 : newest.epoch;
    for (Chain chain : chains) {
      epoch = Math.max(epoch, chain.head.epoch());
    }
    return new HistoryPoint(new Stamp(author.generation, epoch), author.generationId);
  }

  /** Returns a text that changes when the prefix gets a new point or a new owner. */
  public String standing() {
    return newest == null ? "" : author.takeovers + "/" + newest.number + "/" + newest.timeMillis;
  }
}
