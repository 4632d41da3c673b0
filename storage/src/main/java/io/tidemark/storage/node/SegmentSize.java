package io.tidemark.storage.node;

/**
 * How large a segment is.
 *
 * @param dataBytes the keys and values that it stands for
 */
record SegmentSize(long fileBytes, long dataBytes) {
  static final SegmentSize NONE = new SegmentSize(0, 0);
}
