package io.tidemark.storage.node;

import io.tidemark.storage.shard.DiskRoom;
import io.tidemark.storage.shard.Size;
import java.util.List;

/**
 * The disk space that it takes to free old versions. If they took that space, they would stay for
 * good. A replica is best merged whole, but one in several files can do with room for one of them.
 *
 * @param wantedBytes what the log should leave
 * @param keptBytes what new rows must leave too
 * @param growthBytes what checkpoints add to the segments before the log can go
 * @param roundBytes that, and the most that one of them or a step of sifting holds twice
 */
record MergeRoom(long wantedBytes, long keptBytes, long growthBytes, long roundBytes) {
  /** Fewer old versions than this are not worth a merge. */
  private static final int LIVE_BYTES_PER_OLD_BYTE = 8;

  /** Measures it, and marks the replicas that must be merged before the room gets short. */
  static MergeRoom plan(List<StoredReplica> replicas, NodeFiles files, long freeBytes) {
    long roomBytes = roomBytes(files, freeBytes);
    long wanted = 0;
    long kept = 0;
    long growth = spilledGrowth(replicas, files);
    long doubled = 0;
    for (StoredReplica replica : replicas) {
      Size size = replica.state.size();
      long needed = replica.state.fileBytesFor(size.liveBytes());
      long old = replica.state.stack().dataBytes() - size.liveBytes();
      long worthwhile = Math.max(1, size.liveBytes() / LIVE_BYTES_PER_OLD_BYTE);
      boolean fits = needed <= roomBytes;
      long largestFile =
          replica.state.isSpilled() ? replica.state.stack().largestFileBytes() : needed;
      long added =
          replica.state.isSpilled() ? 0 : Math.min(needed, DiskRoom.fileBytesOf(Math.max(0, -old)));
      growth += added;
      doubled = Math.max(doubled, largestFile <= roomBytes ? largestFile - added : 0);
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
    return new MergeRoom(wanted, Math.max(kept, growth + doubled), growth, growth + doubled);
  }

  /** Returns what checkpoints may take, if so much is free beyond the reserve. */
  static long roomBytes(NodeFiles files, long freeBytes) {
    return freeBytes + files.folder.reservedBytes() * 3 / 4;
  }

  /** A spilled replica's checkpoint has its changes, which the log has too. */
  private static long spilledGrowth(List<StoredReplica> replicas, NodeFiles files) {
    long changed = 0;
    long logged = 0;
    for (StoredReplica replica : replicas) {
      if (replica.state.isSpilled()) {
        long since = files.log.end() - replica.neededFrom;
        changed += Math.min(since, replica.state.size().liveBytes());
        logged = Math.max(logged, since);
      }
    }
    return DiskRoom.fileBytesOf(Math.min(changed, logged));
  }

  /**
   * The checkpoint of what is in the log comes first, and frees that before a file is rewritten.
   */
  private static long bytesToSift(StoredReplica replica, NodeFiles files, long largestFile) {
    long logged = files.log.end() - replica.neededFrom;
    return Math.min(largestFile, 2 * files.maxFileBytes()) + DiskRoom.fileBytesOf(logged);
  }
}
