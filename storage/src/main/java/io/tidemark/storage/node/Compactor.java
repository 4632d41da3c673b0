package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.shard.SegmentWriter;
import io.tidemark.storage.shard.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Bounds the log by giving each copy in turn a new segment. It spreads one round over the bytes
 * that the log is allowed, which keep all files within twice the live data. It belongs to its loop.
 */
final class Compactor {
  /** Each step up saves much rewriting: the log gets all the room that the segments leave. */
  private static final int FILE_BYTES_PER_LIVE_BYTE = 2;

  private static final int CHECKPOINTS_PER_SAVE = 16;
  private static final int FILES_PER_ALLOWANCE = 16;
  private static final long MAX_LOG_FILE_BYTES = 256 << 20;

  private final NodeFiles files;
  private final Loop loop;
  private final Supplier<List<Copy>> copies;
  private final long minAllowance;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final AtomicLong segmentBytesWritten = new AtomicLong();
  private long reloggedBytes;
  private long pacedUpTo;

  /** The log may always grow to the least allowance, so that small stores seldom compact. */
  Compactor(NodeFiles files, Loop loop, Supplier<List<Copy>> copies, long minAllowance) {
    this.files = files;
    this.loop = loop;
    this.copies = copies;
    this.minAllowance = minAllowance;
    this.pacedUpTo = files.log.end();
    limitLogFiles(minAllowance);
  }

  /** Has the checkpoints written that are due. Safe from any thread. */
  void wake() {
    if (isScheduled.compareAndSet(false, true)) {
      loop.execute(() -> {
        isScheduled.set(false);
        files.attempt(this::compact);
      });
    }
  }

  /** Marks the copies whose segments hold much that has been deleted, dropped or unpinned. */
  void findBloat() {
    List<Copy> all = copies.get();
    for (Copy copy : all) {
      ShardState.Size size = copy.state.size();
      long needed = size.liveBytes() + size.pinnedBytes();
      if (size.collections() != copy.checkpointedCollections
          && copy.segment.dataBytes()
              > needed + needed / 4 + minAllowance / FILES_PER_ALLOWANCE / all.size()) {
        copy.needsCheckpoint = true;
      }
    }
  }

  long segmentBytesWritten() {
    return segmentBytesWritten.get();
  }

  private void compact() {
    List<Copy> oldestFirst = new ArrayList<>(copies.get());
    oldestFirst.sort(Comparator.comparingLong(copy -> copy.neededFrom));
    long allowance = allowance(oldestFirst);
    limitLogFiles(allowance);
    long logged = loggedBytes();
    long step = Math.max(1, allowance / Math.max(1, oldestFirst.size()));
    pacedUpTo = Math.max(pacedUpTo, logged - allowance);
    int written = 0;
    for (Copy copy : oldestFirst) {
      boolean isItsTurn = logged - pacedUpTo >= step;
      if (isDue(copy, isItsTurn, allowance)) {
        pacedUpTo += isItsTurn ? step : 0;
        checkpoint(copy, allowance);
        if (++written == CHECKPOINTS_PER_SAVE) {
          wake();
          break;
        }
      }
    }
    if (written > 0) {
      files.manifest.save();
    }
  }

  /** A checkpoint frees the log only up to the horizon, so it is no use while that stands still. */
  private boolean isDue(Copy copy, boolean isItsTurn, long allowance) {
    if (copy.needsCheckpoint) {
      return true;
    }
    if (isItsTurn) {
      return copy.tail().position() > copy.neededFrom || isStuck(copy, allowance);
    }
    return files.log.end() - copy.neededFrom > allowance + allowance / FILES_PER_ALLOWANCE
        && copy.tail().position() - copy.neededFrom > allowance / 2;
  }

  private boolean isStuck(Copy copy, long allowance) {
    return copy.isStuckBefore(files.log.end() - allowance / 4);
  }

  private long allowance(List<Copy> all) {
    long live = 0;
    long room = 0;
    for (Copy copy : all) {
      ShardState.Size size = copy.state.size();
      live += size.liveBytes();
      long data = size.liveBytes() + size.pinnedBytes();
      long limit = FILE_BYTES_PER_LIVE_BYTE * size.liveBytes() + size.pinnedBytes();
      room += limit - Math.max(data, copy.segment.fileBytes());
    }
    // An eighth is left for the files that are waiting to be deleted.
    return Math.max(minAllowance, Math.max(live / 2, room - room / 8));
  }

  private void checkpoint(Copy copy, long allowance) {
    copy.needsCheckpoint = false;

    long id = files.manifest.newId();
    String name = FileKind.SEGMENT.fileName(id);
    SegmentWriter writer = copy.state.freeze();
    try (Disk.File file = files.folder.create(name)) {
      copy.checkpointedCollections = copy.state.size().collections();
      if (isStuck(copy, allowance)) {
        relogTail(copy);
      }
      Copy.Logged tail = copy.tail();
      long dataBytes = writer.writeTo(file);
      copy.state.thaw();
      file.sync();
      copy.segment = new SegmentSize(file.size(), dataBytes);
      segmentBytesWritten.addAndGet(file.size());
      copy.neededFrom = tail.position();
      files.manifest.advance(new Base(copy.shard, copy.id, id, tail.stamp(), tail.position()));
    } catch (EpochGone _) {
      files.folder.delete(name);
    } finally {
      copy.state.thaw();
    }
  }

  private void relogTail(Copy copy) {
    files.log.write();
    files.manifest.withBase(
        copy.shard,
        copy.id,
        _ -> {
          try (LogReader log = files.log.openReader()) {
            reloggedBytes += copy.relogTail(log);
          }
        });
    files.log.sync();
  }

  /** Leaves out what compaction itself has logged, which would otherwise feed on itself. */
  private long loggedBytes() {
    return files.log.end() - reloggedBytes;
  }

  private void limitLogFiles(long allowance) {
    files.log.limitFileBytes(Math.min(allowance / FILES_PER_ALLOWANCE + 1, MAX_LOG_FILE_BYTES));
  }
}
