package io.tidemark.storage;

import io.tidemark.storage.format.Frame;
import io.tidemark.types.Stamp;

/**
 * All that one epoch changed in one shard, possibly nothing.
 *
 * @param predecessor the state that the changes apply to
 * @param changes in the store's own checksummed format
 */
public record Delta(int shard, Stamp predecessor, Stamp stamp, byte[] changes) {
  public boolean isEmpty() {
    return changes.length == Frame.HEADER_BYTES;
  }
}
