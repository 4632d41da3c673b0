package io.tidemark.storage.shard;

import com.google.common.collect.ImmutableList;

/**
 * The frames of a segment, each of which starts with its code and its own number in the file.
 * Blocks are sorted in scan order and stand alone, so that one can be read by itself.
 *
 * <p>A version is stored as its rank: how many of the segment's pins are too old to see it.
 */
enum SegmentPart {
  /** The shard, then the stamps of the pins and last that of the horizon. */
  HEADER,

  /**
   * A block of rows at the horizon: the table, about how many rows it has, and for each row its
   * rank if there are pins, its key and its value.
   */
  ROWS,

  /** The same for versions that only pins see. Each starts with the rank of its successor. */
  PINNED_ROWS,

  END;

  /** The order is part of the format. */
  static final ImmutableList<SegmentPart> BY_CODE = ImmutableList.copyOf(values());
}
