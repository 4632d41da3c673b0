package io.tidemark.storage.file;

import io.tidemark.types.Stamp;

/**
 * Where a restart finds one copy: a segment, and then its records from a position of the log on.
 *
 * @param segment the segment's id, or {@link #NO_SEGMENT} for a copy that starts empty
 * @param stamp the committed epoch that the segment holds
 */
public record Base(int shard, long copy, long segment, Stamp stamp, long logPosition) {
  public static final long NO_SEGMENT = 0;

  public boolean hasSegment() {
    return segment != NO_SEGMENT;
  }
}
