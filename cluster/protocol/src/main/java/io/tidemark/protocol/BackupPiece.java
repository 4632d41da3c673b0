package io.tidemark.protocol;

import io.tidemark.types.Stamp;
import java.util.List;

/**
 * One export of a shard, as it lies in a backup's objects.
 *
 * @param isBase whether it holds the whole shard, as opposed to the deltas since the piece before
 * @param end the committed epoch that it leads to
 */
public record BackupPiece(int shard, boolean isBase, Stamp end, List<BackupExtent> extents) {
  public long bytes() {
    return extents.stream().mapToLong(BackupExtent::length).sum();
  }
}
