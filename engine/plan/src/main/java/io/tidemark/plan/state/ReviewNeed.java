package io.tidemark.plan.state;

/**
 * How badly the rankings' shared thresholds need a review, which is a round through all shards in
 * which a threshold can be imposed or lifted. The most urgent comes last.
 */
public enum ReviewNeed {
  NONE,

  /** One of the next epochs should hold one. */
  SOON,

  /** This epoch lacked one, and so a ranking lacks rows in it. It must not commit. */
  MISSED
}
