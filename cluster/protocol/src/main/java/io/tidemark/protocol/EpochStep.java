package io.tidemark.protocol;

/** The steps of an epoch after the barrier that closes it, in their order. */
public enum EpochStep {
  /** The barrier has reached a worker. */
  BARRIER,

  /** It has read its last events, and sent their rows. */
  READ,

  /** It has all rows for stage 1, and has begun that. */
  EXCHANGE,
  FIRST_STAGE,
  SEAL,

  /** All its replicas have the epoch. */
  APPLY,
  SYNC,

  /** The leader has appended the commit to the log. */
  PROPOSE,
  COMMIT
}
