package io.tidemark.storage.node;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.segment.Directory;
import io.tidemark.storage.segment.PartialRewrite;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.storage.shard.Size;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Frees the old versions of one replica that the disk cannot hold a second time. In a round it
 * gives the replica a checkpoint, and then takes its older files through a {@link PartialRewrite}
 * one by one. It belongs to the compactor's loop.
 */
final class InPlaceCompactor {
  /** A round is due once old versions take this share of the free space, or of a file's size. */
  private static final double DUE_SHARE = 0.25;

  private final StoredReplica replica;
  private final ShardState state;
  private final NodeFiles files;

  /** The files that the round has yet to visit. */
  private final Set<Long> pending = new HashSet<>();

  /** Bounds a round, although checkpoints may add small segments as fast as it joins them. */
  private int joinsLeft;

  private boolean isInRound;
  private boolean hasFreed;
  private boolean hasLackedRoom;
  private boolean hasStepped;

  /** The old versions that the last round left, which may stay for as long as its oldest pin. */
  private long leftBytes;

  private long oldestPinOfRound = Long.MAX_VALUE;

  InPlaceCompactor(StoredReplica replica, ShardState state, NodeFiles files) {
    this.replica = replica;
    this.state = state;
    this.files = files;
  }

  /**
   * Takes a step if one is due, and tells whether it did. A save must follow, to free the files.
   */
  boolean step(Checkpointer checkpointer) {
    hasStepped = false;
    Size size = state.size();
    boolean isRoomy = files.freeBytes() > 2 * (size.liveBytes() + size.pinnedBytes());
    if (state.isSpilled() && (isInRound || (!isRoomy && !checkpointer.fitsWhole(replica)))) {
      try {
        replica.ifUnclaimed(
            () -> hasStepped = isInRound ? goOn(checkpointer) : begin(checkpointer));
      } catch (StorageFailure e) {
        files.fail(e);
      }
    }
    return hasStepped;
  }

  private boolean begin(Checkpointer checkpointer) {
    long dueBytes = (long) (DUE_SHARE * Math.max(files.freeBytes(), files.maxFileBytes()));
    long oldestPin = Arrays.stream(state.horizon().pins()).min().orElse(Long.MAX_VALUE);
    leftBytes = oldestPin > oldestPinOfRound ? 0 : Math.min(leftBytes, oldBytes());
    // What was dropped, or is hidden by the log, shows in the segments only after a checkpoint.
    long unneededBytes =
        state.stack().dataBytes() - state.wholeBytes() + state.size().pinnedBytes();
    long neededFrom = replica.neededFrom;
    if ((Math.max(unneededBytes, oldBytes()) - leftBytes >= dueBytes
            || replica.tail().position() - neededFrom >= dueBytes)
        && checkpointer.fits(replica)) {
      checkpointer.write(replica, Checkpoint.Reason.TRIM_LOG, () -> {});
    }
    if (oldBytes() - leftBytes >= dueBytes) {
      isInRound = true;
      hasFreed = false;
      hasLackedRoom = false;
      oldestPinOfRound = oldestPin;
      joinsLeft = state.stack().segments().size();
      pending.clear();
      pending.addAll(state.stack().ids());
    }
    return isInRound || replica.neededFrom != neededFrom;
  }

  private boolean goOn(Checkpointer checkpointer) {
    SegmentStack stack = state.spiller.retainStack();
    try {
      PartialRewrite next = PartialRewrite.ofFiles(stack, pending, files.maxFileBytes());
      if (next != null) {
        rewrite(next, checkpointer);
        return true;
      }
      PartialRewrite small = PartialRewrite.ofSmallSegments(stack, files.maxFileBytes());
      isInRound = small != null && joinsLeft-- > 0 && rewrite(small, checkpointer);
      // A file for which there was no room gets another round, if others have made some.
      leftBytes = hasFreed && hasLackedRoom ? 0 : oldBytes();
      return true;
    } finally {
      stack.release();
    }
  }

  private boolean rewrite(PartialRewrite sieve, Checkpointer checkpointer) {
    sieve.ids().forEach(pending::remove);
    long keptBytes = sieve.measureKeptBytes();
    if (!sieve.pays(keptBytes)) {
      return false;
    }
    boolean isRewritten =
        files.hasRoomFor(keptBytes, sieve.fileBytes()) && checkpointer.sift(replica, sieve);
    hasFreed |= isRewritten && sieve.frees(keptBytes);
    hasLackedRoom |= !isRewritten;
    return isRewritten;
  }

  /** Returns how much of the segments their newest epoch does not see. */
  private long oldBytes() {
    SegmentStack stack = state.stack();
    return stack.segments().isEmpty()
        ? 0
        : stack.dataBytes() - stack.newest().sum(Directory.Part::liveBytes);
  }
}
