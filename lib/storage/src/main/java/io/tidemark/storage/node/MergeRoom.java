package io.tidemark.storage.node;

import io.tidemark.storage.shard.Size;
import java.util.List;

/**
 * The disk space that merging the largest replica takes. Old versions go only in such a merge, so
 * if they took that space they would stay for good. Replicas that the disk cannot hold a second
 * time anyway are left out.
 *
 * @param wantedBytes what the log should leave
 * @param keptBytes what new rows must leave too, since there are many old versions
 */
record MergeRoom(long wantedBytes, long keptBytes) {
  /** Fewer old versions than this are not worth a merge. */
  private static final int LIVE_BYTES_PER_OLD_BYTE = 8;

  /** Measures it, and marks the replicas that must be merged before the room gets short. */
  static MergeRoom plan(List<StoredReplica> replicas, NodeFiles files, long freeBytes) {
    long wanted = 0;
    long kept = 0;
    for (StoredReplica replica : replicas) {
      Size size = replica.state.size();
      long needed = replica.state.fileBytesFor(size.liveBytes());
      long old = replica.state.stack().dataBytes() - size.liveBytes();
      long worthwhile = Math.max(1, size.liveBytes() / LIVE_BYTES_PER_OLD_BYTE);
      if (needed <= freeBytes + files.folder.reservedBytes() * 3 / 4) {
        wanted = Math.max(wanted, needed);
        // While the horizon waits at a pin, old versions gather in the log instead.
        if (old >= worthwhile
            || (freeBytes < 2 * needed
                && old + files.log.end() - replica.tail().position() >= worthwhile)) {
          kept = Math.max(kept, needed);
        }
        if (old - size.pinnedBytes() >= worthwhile
            && freeBytes < 2 * needed
            && size.collections() != replica.rewrittenAtCollections) {
          replica.needsRewrite = true;
        }
      }
    }
    return new MergeRoom(wanted, kept);
  }
}
