package io.tidemark.plan.source;

/**
 * The type of a MongoDB document's id. Ids of two types are two documents, even if a column gives
 * them one value. A {@link RecordNote} stores the ordinal in three bits.
 */
public enum IdType {
  /** The record is not known to be MongoDB's. */
  NONE,
  STRING,
  NUMBER,
  OBJECT_ID,
  BINARY,
  DATE,
  OTHER,
  /** Ids of several types have had this key. */
  MIXED;

  /** Returns the type of a key that has had both. */
  public IdType and(IdType other) {
    return this == NONE ? other : other == NONE || other == this ? this : MIXED;
  }
}
