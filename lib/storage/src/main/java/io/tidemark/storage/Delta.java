package io.tidemark.storage;

import io.tidemark.types.Stamp;

/**
 * All that one epoch changed in one shard, possibly nothing.
 *
 * @param predecessor the state that the changes apply to
 * @param changes in the store's own checksummed format
 */
public record Delta(int shard, Stamp predecessor, Stamp stamp, byte[] changes) {
  /** The length of changes that are only a header: checksum, length, kind and version. */
  private static final int EMPTY_BYTES = Long.BYTES + 2;

  public boolean isEmpty() {
    return changes.length == EMPTY_BYTES;
  }

  public int changedBytes() {
    return changes.length - EMPTY_BYTES;
  }
}
