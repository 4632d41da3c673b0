package io.tidemark.plan.state;

/** Why a view has failed an epoch, as far as that decides what becomes of the view. */
public enum FailureCause {
  /** The heap had no room, which may be others' doing. */
  MEMORY,
  /** A worker cannot make its operators, so it cannot run at all. */
  COMPILATION,
  /** An upsert source has met a key in a second partition, which its {@code key_order} forbids. */
  KEY_MOVED,
  OTHER
}
