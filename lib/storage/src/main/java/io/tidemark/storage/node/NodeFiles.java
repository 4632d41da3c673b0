package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.file.Manifest;
import io.tidemark.storage.file.WriteAheadLog;
import io.tidemark.storage.memory.Budget;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentFile;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.shard.DiskRoom;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's files, and their group commit. After one failed write, or one damaged block that a
 * replica relies on, nothing is written or confirmed again. Opening the store anew sorts out what
 * is sound.
 */
final class NodeFiles {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** What a DROP leaves of a replica. It may open the reserve, or the log would never be freed. */
  private static final int TINY_SEGMENT_BYTES = 4 << 10;

  /** The most that a new segment leaves for the log. */
  private static final int DISK_BYTES_PER_LOG_ROOM_BYTE = 10;

  /** Commits that are so small need no room of their own, since the reserve takes them. */
  private static final int RESERVED_BYTES_PER_QUIET_BYTE = 16;

  final Disk folder;
  final Manifest manifest;
  final WriteAheadLog log;
  final SkippedEpochs skipped = new SkippedEpochs();

  private final Loop loop;
  private final ReentrantReadWriteLock closing = new ReentrantReadWriteLock();
  private final AtomicBoolean writeIsScheduled = new AtomicBoolean();
  private final AtomicReference<@Nullable StorageFailure> failure = new AtomicReference<>();
  private final List<CompletableFuture<Void>> waiting = new ArrayList<>();
  private final SegmentFile.Context segments;

  /** The log position at which the disk would be full, by its last measurement. */
  private volatile long fullAt;

  private volatile long keptForMergesBytes;
  private volatile long keptAt;
  private volatile long logAllowanceBytes = 1;
  private volatile boolean isReserveLow;
  private volatile boolean isClosed;

  NodeFiles(Disk folder, Loop loop, Budget budget) {
    this.segments = new SegmentFile.Context(budget, new AtomicLong(), this::fail);
    this.folder = folder;
    this.manifest = Manifest.open(folder);
    this.log = manifest.log();
    this.loop = loop;
    keptAt = log.end();
    measureFreeBytes();
  }

  NewSegment newSegment(long replacedBytes) {
    long logStart = log.end();
    DiskRoom room =
        (bytes, replaced) ->
            hasRoomFor(bytes, replaced) && leavesRoomForLog(bytes, log.end() - logStart);
    return new NewSegment(folder, manifest, maxFileBytes(), room, replacedBytes);
  }

  /**
   * Writers go by the free space from before a segment was begun, so they do not wait for it. It
   * must give up first, or the epoch that finds the disk full takes the store out of service.
   */
  private boolean leavesRoomForLog(long segmentBytes, long loggedMeanwhile) {
    long logRoom = Math.min(2 * loggedMeanwhile, diskBytes() / DISK_BYTES_PER_LOG_ROOM_BYTE);
    return loggedMeanwhile <= folder.reservedBytes() / RESERVED_BYTES_PER_QUIET_BYTE
        || segmentBytes + logRoom <= folder.freeBytes();
  }

  /** Opens a segment that has been written, but not yet synced. */
  Segment openSegment(List<Long> ids) {
    return openSegments(ids, false).getFirst();
  }

  /** Opens durable segments, or none of them. */
  SegmentStack openStack(List<Long> newestFirst) {
    return new SegmentStack(openSegments(newestFirst, true));
  }

  private List<Segment> openSegments(List<Long> ids, boolean areDurable) {
    List<SegmentFile> opened = new ArrayList<>();
    try {
      for (long id : ids) {
        String name = FileKind.SEGMENT.fileName(id);
        opened.add(new SegmentFile(id, name, folder.open(name), areDurable, segments));
      }
      return Segment.allOf(opened);
    } catch (RuntimeException e) {
      opened.forEach(SegmentFile::release);
      throw e;
    }
  }

  /** Returns the size at which a segment goes on in another file. */
  long maxFileBytes() {
    return NewSegment.maxFileBytes(diskBytes());
  }

  /** Returns how much of the disk the store can use. */
  private long diskBytes() {
    return Math.max(0, fullAt - log.end()) + log.bytes() + segments.openBytes().get();
  }

  /**
   * Returns the free bytes that tables may grow into, as last measured, less what was logged since.
   */
  long freeBytes() {
    return Math.max(0, unreservedBytes() - keptBytes());
  }

  /** Notes how large the log may be at present. */
  void allowLog(long bytes) {
    logAllowanceBytes = Math.max(1, bytes);
  }

  /** Returns the share of that which has been logged since a position. */
  double logShareSince(long position) {
    return (double) (log.end() - position) / logAllowanceBytes;
  }

  /** Sets how much of the free space tables must leave for merges. */
  void keepForMerges(long bytes) {
    keptForMergesBytes = bytes;
    keptAt = log.end();
  }

  /** The compactor may be busy for long, and what was logged meanwhile needs a checkpoint too. */
  private long keptBytes() {
    long from = keptAt;
    return keptForMergesBytes + DiskRoom.fileBytesOf(log.end() - from);
  }

  /** Returns the free bytes beyond the reserve, which is negative once that is being used. */
  long measureFreeBytes() {
    fullAt = log.end() - log.queuedBytes() + Math.min(folder.freeBytes(), Long.MAX_VALUE / 2);
    isReserveLow = folder.isReserveLow();
    return unreservedBytes();
  }

  /** Goes by the last measurement, and counts what the next checkpoints will take of it. */
  boolean isReserveLow() {
    long reservedBytes = folder.reservedBytes();
    return isReserveLow
        || (reservedBytes > 0 && keptBytes() - unreservedBytes() > reservedBytes / 4);
  }

  private long unreservedBytes() {
    return fullAt - log.end() - folder.reservedBytes();
  }

  /**
   * Tells whether a new segment fits. Checkpoints free the log, so they may take half of the
   * reserve, nearly all if they are tiny, and all of it for a moment if they replace larger files.
   */
  boolean hasRoomFor(long segmentBytes, long replacedBytes) {
    long reservedBytes = folder.reservedBytes();
    boolean isTiny = segmentBytes <= TINY_SEGMENT_BYTES;
    long keptBytes = segmentBytes <= replacedBytes ? 0 : reservedBytes / (isTiny ? 64 : 4);
    return segmentBytes + keptBytes <= folder.freeBytes()
        || (isTiny && reservedBytes > 0 && folder.admitsCommits(reservedBytes / 4));
  }

  @Nullable StorageFailure failure() {
    return failure.get();
  }

  void fail(StorageFailure cause) {
    if (failure.compareAndSet(null, cause)) {
      LOG.error("The store takes no more writes", cause);
      loop.schedule(NodeStore.SWEEP_DELAY, this::keepMeasuring);
    }
  }

  /** The compactor has stopped, but the free space is reported until the store is closed. */
  private void keepMeasuring() {
    if (isClosed) {
      return;
    }
    try {
      measureFreeBytes();
    } catch (UncheckedIOException e) {
      LOG.debug("The failed disk cannot be measured", e);
    }
    loop.schedule(NodeStore.SWEEP_DELAY, this::keepMeasuring);
  }

  /** Queues a record, and returns its position. */
  long append(LogRecord record) {
    long position = log.append(record);
    if (failure.get() != null) {
      log.discardQueue();
    } else if (log.queuedBytes() >= MAX_QUEUED_BYTES
        && writeIsScheduled.compareAndSet(false, true)) {
      loop.execute(() -> {
        writeIsScheduled.set(false);
        attempt(log::write);
      });
    }
    return position;
  }

  CompletableFuture<Void> sync() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    synchronized (waiting) {
      waiting.add(done);
      if (waiting.size() == 1) {
        loop.execute(this::syncForAllWaiting);
      }
    }
    return done;
  }

  /**
   * Runs work that writes, and throws {@link StorageFailure} if this or any earlier write failed.
   */
  void write(Runnable work) {
    StorageFailure failed = attempt(work);
    if (failed != null) {
      throw failed;
    }
  }

  /** As {@link #write}, but returns the failure. */
  @Nullable StorageFailure attempt(Runnable work) {
    closing.readLock().lock();
    try {
      if (failure.get() == null) {
        work.run();
      }
    } catch (UncheckedIOException e) {
      fail(new StorageFailure("the store's disk failed: " + e.getMessage(), e));

    } finally {
      closing.readLock().unlock();
    }
    return failure.get();
  }

  /** Waits for writes that have begun, so that another store may then open the folder. */
  void close() {
    isClosed = true;
    failure.compareAndSet(null, new StorageFailure("the store is closed", null));
    closing.writeLock().lock();
    try {
      log.close();
    } finally {
      closing.writeLock().unlock();
    }
  }

  private void syncForAllWaiting() {
    List<CompletableFuture<Void>> batch;
    synchronized (waiting) {
      batch = List.copyOf(waiting);
      waiting.clear();
    }
    StorageFailure failed =
        attempt(() -> {
          log.sync();
          manifest.saveIfReplicasChanged();
        });
    for (CompletableFuture<Void> done : batch) {
      if (failed == null) {
        done.complete(null);
      } else {
        done.completeExceptionally(failed);
      }
    }
  }
}
