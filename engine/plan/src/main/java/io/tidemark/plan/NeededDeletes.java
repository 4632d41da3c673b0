package io.tidemark.plan;

import java.util.List;

/**
 * The deletes that an upsert source's reader must not miss. All times are by the leader's clock.
 *
 * @param nowMillis when this was worked out
 * @param sinceMillis those that were written from this wall time on may be unread
 * @param goneBeforeMillis those that were written before this may be gone, by the log's settings at
 *     some earlier time
 * @param firstOffsets where reading begins, or -1 for a partition in which it has begun. A delete
 *     that is gone before then has taken its key's earlier values with it.
 * @param waived the offsets whose deletes an operator has chosen to go on without
 */
public record NeededDeletes(
    long nowMillis,
    long sinceMillis,
    long goneBeforeMillis,
    long[] firstOffsets,
    List<SourceGaps.Gap> waived) {
  public static final NeededDeletes NONE =
      new NeededDeletes(0, Long.MAX_VALUE, 0, new long[0], List.of());

  /** Part of the reason that a source gives if it stops for such a delete. */
  public static final String MAY_BE_GONE = "may have removed deletes";

  public boolean beginsAt(int partition, long offset) {
    return partition < firstOffsets.length && firstOffsets[partition] == offset;
  }

  /** Returns the first offset, from the given one on, at which a delete is needed. */
  public long firstNeeded(int partition, long offset) {
    return waived.stream()
        .filter(gap -> gap.partition() == partition)
        .mapToLong(SourceGaps.Gap::to)
        .reduce(offset, Math::max);
  }
}
