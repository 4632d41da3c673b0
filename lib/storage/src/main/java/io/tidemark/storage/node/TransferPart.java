package io.tidemark.storage.node;

import com.google.common.collect.ImmutableList;

/** The chunks of an export, each a frame that starts with its code. */
enum TransferPart {
  /** The replica starts again from nothing. */
  EMPTY,

  /**
   * A position in a segment and the frames from there on, and at its end how many segments follow.
   * The replica starts again from these segments, once all are there.
   */
  SEGMENT,

  /** Records of the log. */
  DELTAS,

  /** The stamp at which the replica must now be. */
  END;

  /** The order is part of the format. */
  static final ImmutableList<TransferPart> BY_CODE = ImmutableList.copyOf(values());
}
