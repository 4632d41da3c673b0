package io.tidemark.coordinator.cuts;

import io.tidemark.types.RelationId;
import java.util.SortedMap;

/**
 * The readable ends of the sources' logs, as the leader saw them together. It lacks the sources
 * that did not answer in time.
 *
 * @param number rises from cut to cut, also from one leader to the next
 */
public record Cut(long number, SortedMap<RelationId, LogEnd> logs) {
  /** The offset after each partition's last readable event, in the log with that identity. */
  public record LogEnd(String identity, long[] offsets) {}
}
