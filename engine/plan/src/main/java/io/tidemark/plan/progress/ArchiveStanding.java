package io.tidemark.plan.progress;

import io.tidemark.types.RelationId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker knows of its share of one source's archive.
 *
 * @param optionsHash that of the source's options in the order that it answers
 * @param isClaimed whether it has found the archive begun
 * @param refusal why it may not write there, if that is somebody else's right
 * @param keptSinceMillis the {@code agreedMillis} of an order since which it has let nothing expire
 *     that its extents have, or 0
 */
public record ArchiveStanding(
    RelationId source,
    int optionsHash,
    boolean isClaimed,
    @Nullable String refusal,
    List<Extent> extents,
    @Nullable Trouble trouble,
    long keptSinceMillis) {
  /**
   * The offsets of a partition, from {@code first} up to {@code next}, that it has without a hole.
   *
   * @param agreed the files are known to have the records that the source counts up to here
   * @param seenLogStart where the topic began before the store was last looked at. If that is after
   *     {@code next}, the records between are lost, and not just on their way.
   * @param hole describes the last one, unless a {@code RESUME ARCHIVE} has come since
   */
  public record Extent(
      int partition,
      long first,
      long next,
      long agreed,
      long bytes,
      long seenLogStart,
      @Nullable String hole) {}

  /** Why work on it has failed. */
  public record Trouble(Kind kind, String message) {
    /** What has failed. */
    public enum Kind {
      /** The store, a broker or the registry is away. */
      OUTAGE,
      /** The store refuses this node. */
      REFUSAL,
      /**
       * An object is missing, damaged or foreign, or the topic has lost what the source has read.
       */
      DAMAGE
    }
  }
}
