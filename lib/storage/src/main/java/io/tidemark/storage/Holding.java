package io.tidemark.storage;

import io.tidemark.types.RelationId;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that a store holds for one purpose. A store's holdings add up to its memory and its files.
 *
 * @param relation null for what all relations share
 */
public record Holding(
    @Nullable RelationId relation, Purpose purpose, long memoryBytes, long diskBytes) {
  /** Why bytes are held. */
  public enum Purpose {
    /** The newest version of each row. */
    LIVE_ROWS,
    /** Older versions that are kept for pins. */
    PINNED_VERSIONS,
    /** Older versions that the epochs since the floor see, or that a rollback needs. */
    RECENT_VERSIONS,
    /** What nobody can read any more, and compaction has yet to remove. */
    OBSOLETE_VERSIONS,
    /** The indexes and filters that find rows on disk. */
    SEGMENT_INDEXES,
    /** Deltas, queued or written. */
    LOG,
    /** Memory that is ready for reuse. */
    FREE
  }
}
