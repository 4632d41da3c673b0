package io.tidemark.plan;

/**
 * The rules by which a logged command changes the catalog. A later release replays an earlier one's
 * log, and must arrive at the same versions and the same refusals. So released rules never change.
 */
public enum Rules {
  /** Those of the releases 0.1.0 and 0.2.0. */
  V1,
  /**
   * A change must leave the catalog {@linkplain Soundness sound}, and keep clear of the {@link
   * Footprint} of each transaction that is being written.
   */
  V2;

  /** Those that new commands follow. */
  public static final Rules CURRENT = V2;
}
