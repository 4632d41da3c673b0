package io.tidemark.storage.node;

import io.tidemark.storage.shard.Size;
import java.util.List;

/**
 * The disk space that it takes to free old versions. If they took that space, they would stay for
 * good. A replica is best merged whole, but one in several files can do with room for one of them.
 *
 * @param wantedBytes what the log should leave
 * @param keptBytes what new rows must leave too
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
      boolean fits = needed <= freeBytes + files.folder.reservedBytes() * 3 / 4;
      long largestFile =
          replica.state.isSpilled() ? replica.state.stack().largestFileBytes() : needed;
      if (replica.state.isSpilled() && (!fits || largestFile < needed / 2)) {
        kept = Math.max(kept, Math.min(needed, bytesToSift(replica, files, largestFile)));
      } else if (fits
          && (old >= worthwhile
              // While the horizon waits at a pin, old versions gather in the log instead.
              || (freeBytes < 2 * needed
                  && old + files.log.end() - replica.tail().position() >= worthwhile))) {
        kept = Math.max(kept, needed);
      }
      if (fits) {
        wanted = Math.max(wanted, needed);
        if (old - size.pinnedBytes() >= worthwhile
            && freeBytes < 2 * needed
            && size.collections() != replica.rewrittenAtCollections) {
          replica.needsRewrite = true;
        }
      }
    }
    return new MergeRoom(wanted, kept);
  }

  /**
   * The checkpoint of what is in the log comes first, and frees that before a file is rewritten.
   */
  private static long bytesToSift(StoredReplica replica, NodeFiles files, long largestFile) {
    long logged = files.log.end() - replica.neededFrom;
    return Math.min(largestFile, 2 * files.maxFileBytes()) + logged + logged / 4;
  }
}
