package io.tidemark.storage.shard;

/** What a replica's disk has room for. */
public interface DiskRoom {
  /** Returns how large a segment with this much of keys and values is taken to be. */
  static long fileBytesOf(long dataBytes) {
    return dataBytes + dataBytes / 4;
  }

  /** Tells whether a new segment fits, which is to replace files of some size. */
  boolean fits(long segmentBytes, long replacedBytes);

  /** As {@link #fits}, for a segment with this much of keys and values. */
  default boolean fitsRows(long dataBytes, long replacedBytes) {
    return fits(fileBytesOf(dataBytes), replacedBytes);
  }

  /**
   * Tells whether a replica may be resident. That needs room to write all of it at each checkpoint,
   * also after the log and the other replicas have grown. Otherwise the log could never be trimmed.
   */
  default boolean allowsResident(long dataBytes) {
    return fitsRows(3 * dataBytes, 0);
  }
}
