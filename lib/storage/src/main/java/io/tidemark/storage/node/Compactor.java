package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.Size;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Bounds the log by giving each replica in turn a checkpoint. It spreads one round over the bytes
 * that the log is allowed. It belongs to its loop.
 */
final class Compactor {
  private static final int CHECKPOINTS_PER_SAVE = 16;

  /**
   * A save costs four fsyncs, which hold up the log's. Until it, this many files are held twice.
   */
  private static final int COPIES_PER_UNSAVED_CHECKPOINT = 32;

  /** What an empty delta counts as, so that a restart never has to replay very many. */
  private static final int EMPTY_DELTA_BYTES = 16;

  private static final int FILES_PER_ALLOWANCE = 16;
  private static final int RESERVED_BYTES_PER_LITTLE_BYTE = 8;

  /** Opening a store copies the last file, on a full disk into the reserve. */
  private static final long MAX_LOG_FILE_BYTES = 64 << 20;

  private final NodeFiles files;

  private final Checkpointer checkpointer;
  private final Loop loop;
  private final Supplier<List<StoredReplica>> replicas;
  private final LogAllowance logAllowance;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicBoolean savesAll = new AtomicBoolean();
  private long reloggedBytes;
  private long pacedUpTo;

  private record Turn(StoredReplica replica, long neededFrom) {}

  Compactor(
      NodeFiles files,
      Checkpointer checkpointer,
      Loop loop,
      Supplier<List<StoredReplica>> replicas,
      LogAllowance logAllowance) {
    this.files = files;

    this.checkpointer = checkpointer;
    this.loop = loop;
    this.replicas = replicas;
    this.logAllowance = logAllowance;
    this.pacedUpTo = files.log.end();
    limitLogFiles(logAllowance.least());
  }

  /** Has the checkpoints written that are due, and all saved. Safe from any thread. */
  void wake() {
    savesAll.set(true);
    keepPace();
  }

  /** As {@link #wake}, but saves only once enough checkpoints have gathered. */
  void keepPace() {
    if (isScheduled.compareAndSet(false, true)) {
      loop.execute(() -> {
        isScheduled.set(false);
        files.attempt(this::compact);
        if (savesAll.getAndSet(false)
            || checkpointer.unsavedCount()
                > replicas.get().size() / COPIES_PER_UNSAVED_CHECKPOINT) {
          checkpointer.save();
        }
      });
    }
  }

  /**
   * Marks the replicas whose segments hold much that has been deleted, dropped or unpinned. Rows
   * that expire as fast as they are logged do not count, since a replica's turn removes those.
   */
  void findBloat() {
    List<StoredReplica> all = replicas.get();
    long sparedBytes =
        Math.max(logAllowance.least() / FILES_PER_ALLOWANCE, logAllowance.burstBytes());
    for (StoredReplica replica : all) {
      Size size = replica.state.size();
      long needed = size.liveBytes() + size.pinnedBytes();
      // In a spilled replica, newer segments hide rows of older ones all the time.
      long slack = size.liveBytes() / (replica.state.isSpilled() ? 2 : 4) + size.pinnedBytes() / 4;
      if (size.collections() != replica.rewrittenAtCollections
          && replica.state.stack().dataBytes() > needed + slack + sparedBytes / all.size()) {
        replica.needsRewrite = true;
      }
    }
  }

  private void compact() {
    List<StoredReplica> all = replicas.get();
    long logged = loggedBytes();
    long freeBytes = files.measureFreeBytes();
    MergeRoom merges = MergeRoom.plan(all, files, freeBytes);
    files.keepForMerges(merges.keptBytes());
    claimHeadroom(merges);
    long allowance =
        logAllowance.bytes(
            all, logged, Math.max(0, freeBytes - merges.wantedBytes()), files.log.bytes());
    long spareBytes = freeBytes - merges.keptBytes();
    if (spareBytes < allowance && canTrimAll(all, merges, freeBytes)) {
      // Even a short log may be all that a DROP has to give back, or that commits have taken.
      long shortest = Math.max(littleBytes(), logAllowance.least() / FILES_PER_ALLOWANCE);
      allowance = Math.min(allowance, Math.max(spareBytes, shortest));
    }
    limitLogFiles(allowance);
    long step = Math.max(1, allowance / Math.max(1, all.size()));
    pacedUpTo = Math.max(pacedUpTo, logged - allowance);
    int written = 0;
    boolean hasTurns = logged - pacedUpTo >= step;
    long allowed = allowance;
    for (StoredReplica replica :
        oldestFirst(all, each -> hasTurns || isDue(each, false, allowed))) {
      boolean isItsTurn = logged - pacedUpTo >= step;
      if (isDue(replica, isItsTurn, allowance) && checkpointer.fits(replica)) {
        pacedUpTo += isItsTurn ? step : 0;
        checkpoint(replica, allowance);
        if (++written == CHECKPOINTS_PER_SAVE) {
          wake();
          return;
        }
      }
    }
    for (StoredReplica replica : oldestFirst(all, each -> each.state.isSpilled())) {
      if (replica.sifter.step(checkpointer)) {
        wake();
        return;
      }
    }
  }

  /**
   * Holds the room for a round of checkpoints against other programs, and that for the commits
   * beside it. A round that takes little is made in the reserve.
   */
  private void claimHeadroom(MergeRoom merges) {
    files.folder.claimHeadroom(
        merges.roundBytes() < littleBytes()
            ? 0
            : merges.roundBytes() + files.folder.reservedBytes());
  }

  private long littleBytes() {
    return files.folder.reservedBytes() / RESERVED_BYTES_PER_LITTLE_BYTE;
  }

  /** No file of a short log goes before all replicas have had their checkpoint. */
  private boolean canTrimAll(List<StoredReplica> all, MergeRoom merges, long freeBytes) {
    long growth =
        all.stream()
            .mapToLong(replica ->
                Math.max(0, replica.state.wholeBytes() - replica.state.stack().dataBytes()))
            .sum();
    return growth < littleBytes() || merges.growthBytes() <= MergeRoom.roomBytes(files, freeBytes);
  }

  /** Evictions move the positions meanwhile, and a sort needs them to stand still. */
  private static List<StoredReplica> oldestFirst(
      List<StoredReplica> all, Predicate<StoredReplica> isWanted) {
    return all.stream()
        .filter(isWanted)
        .map(replica -> new Turn(replica, replica.neededFrom))
        .sorted(Comparator.comparingLong(Turn::neededFrom))
        .map(Turn::replica)
        .toList();
  }

  /** A checkpoint frees the log only up to the horizon, so it is no use while that stands still. */
  private boolean isDue(StoredReplica replica, boolean isItsTurn, long allowance) {
    if (rewrites(replica) || replica.state.needsArchive()) {
      return true;
    }
    long heldBytes = files.log.end() - replica.neededFrom;
    if (isItsTurn) {
      // Evictions may give a spilled replica all the checkpoints that it needs.
      boolean canWait = replica.state.isSpilled() && heldBytes < allowance - allowance / 4;
      return !canWait
          && (replica.tail().position() > replica.neededFrom || isStuck(replica, allowance));
    }
    return heldBytes > allowance + allowance / FILES_PER_ALLOWANCE
        && replica.tail().position() - replica.neededFrom > allowance / 2;
  }

  private boolean rewrites(StoredReplica replica) {
    return replica.needsRewrite && checkpointer.fitsWhole(replica);
  }

  private boolean isStuck(StoredReplica replica, long allowance) {
    return replica.isStuckBefore(files.log.end() - allowance / 4);
  }

  private void checkpoint(StoredReplica replica, long allowance) {
    Checkpoint.Reason reason =
        rewrites(replica) ? Checkpoint.Reason.REWRITE : Checkpoint.Reason.TRIM_LOG;
    Runnable relogIfStuck =
        () -> {
          if (isStuck(replica, allowance)) {
            relogTail(replica);
          }
        };
    replica.ifUnclaimed(() -> checkpointer.write(replica, reason, relogIfStuck));
  }

  private void relogTail(StoredReplica replica) {
    files.log.write();
    files.manifest.withBase(
        replica.shard,
        replica.id,
        _ -> {
          try (LogReader log = files.log.openReader()) {
            reloggedBytes += replica.relogTail(log);
          }
        });
    files.log.sync();
  }

  /** Leaves out what compaction itself has logged, which would otherwise feed on itself. */
  private long loggedBytes() {
    return files.log.end() - reloggedBytes + files.log.emptyDeltas() * EMPTY_DELTA_BYTES;
  }

  private void limitLogFiles(long allowance) {
    files.allowLog(allowance);
    long reservedBytes = files.folder.reservedBytes();
    long copyableBytes =
        reservedBytes == 0 ? MAX_LOG_FILE_BYTES : Math.min(reservedBytes / 4, MAX_LOG_FILE_BYTES);
    files.log.limitFileBytes(Math.min(allowance / FILES_PER_ALLOWANCE + 1, copyableBytes));
  }
}
