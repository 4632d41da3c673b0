package io.tidemark.plan.source;

/** Why a partition's offsets that a source has passed may now stand for other records. */
public enum TailDoubt {
  /** It has another leader, which has yet to say how far it has the former one's records. */
  UNCHECKED,

  /** That leader lacks some of them. */
  TRUNCATED
}
