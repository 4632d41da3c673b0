package io.tidemark.storage.node;

import io.tidemark.runtime.Clock;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.segment.PartialRewrite;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.segment.SegmentWriter;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.DiskRoom;
import io.tidemark.types.LongCopies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Gives replicas new segments. A segment serves reads as soon as it is written, and becomes durable
 * later with others, so that freeing memory never waits for an fsync. Safe from any thread.
 */
final class Checkpointer {
  /** Each try on a full heap costs all threads a collection. */
  private static final long REST_NANOS = Duration.ofSeconds(2).toNanos();

  private record Unsaved(Base base, SegmentStack stack) {}

  private final NodeFiles files;
  private final Clock clock;
  private final DiskRoom room;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final List<Unsaved> unsaved = new ArrayList<>();

  Checkpointer(NodeFiles files, Clock clock) {
    this.clock = clock;
    this.files = files;
    this.room = files::hasRoomFor;
  }

  long writtenBytes() {
    return writtenBytes.get();
  }

  /** Tells whether the disk has room for some checkpoint of the replica, and the heap may have. */
  boolean fits(StoredReplica replica) {
    if (replica.heapFullNanos.stream().anyMatch(nanos -> clock.nanos() - nanos < REST_NANOS)) {
      return false;
    }
    return fitsWhole(replica)
        || (replica.state.isSpilled() && room.fitsRows(replica.state.unsavedBytes(), 0));
  }

  boolean fitsWhole(StoredReplica replica) {
    return room.fits(
        replica.state.fileBytesFor(replica.state.wholeBytes()), replica.state.stack().fileBytes());
  }

  /**
   * Writes a checkpoint of a replica that the caller has claimed, unless the store has failed or
   * the disk runs short.
   *
   * @param whileFrozen runs before the log position is chosen from which a restart goes on
   */
  void write(StoredReplica replica, Checkpoint.Reason reason, Runnable whileFrozen) {
    files.attempt(() -> {
      List<NewSegment> created = new ArrayList<>();
      // Without room, a checkpoint merges no older segments, and so copies none of their values.
      DiskRoom allowed = replica.heapFullNanos.isEmpty() ? room : (_, _) -> false;
      replica.heapFullNanos = OptionalLong.empty();
      try (Checkpoint checkpoint = replica.state.freeze(reason, allowed)) {
        if (checkpoint.isWhole()) {
          replica.needsRewrite = false;
          replica.rewrittenAtCollections = replica.state.size().collections();
        }
        whileFrozen.run();
        StoredReplica.Logged tail = replica.tail();
        SegmentStack stack =
            LongCopies.refusing(
                () -> heapIsFull(replica), () -> install(replica, checkpoint, created));
        replica.neededFrom = tail.position();
        replica.state.noteOverrun(false);
        saveLater(replica, stack);
      } catch (EpochGone | NoRoom _) {
        replica.needsRewrite |= reason == Checkpoint.Reason.REWRITE;
        replica.state.noteOverrun(true);
        created.forEach(NewSegment::delete);
      } catch (StorageFailure e) {
        files.fail(e);
      } finally {
        replica.state.thaw();
      }
    });
  }

  private NoRoom heapIsFull(StoredReplica replica) {
    replica.heapFullNanos = OptionalLong.of(clock.nanos());
    return new NoRoom("the heap has no room for a long value of shard " + replica.shard);
  }

  /** Rewrites some files of a replica that the caller has claimed, and tells whether it could. */
  boolean sift(StoredReplica replica, PartialRewrite sieve) {
    List<NewSegment> created = new ArrayList<>();
    try {
      Segment written = create(sieve::writeTo, sieve.fileBytes(), created);
      try {
        written.index();
        saveLater(replica, replica.state.spiller.install(sieve, written));
      } finally {
        written.release();
      }
      return true;
    } catch (EpochGone | NoRoom _) {
      created.forEach(NewSegment::delete);
      return false;
    }
  }

  /** Gives up the archives that a claimed replica no longer needs. The next save deletes them. */
  void dropReleasedArchives(StoredReplica replica) {
    SegmentStack stack = replica.state.archives.dropReleased();
    if (stack != null) {
      saveLater(replica, stack);
    }
  }

  int unsavedCount() {
    synchronized (unsaved) {
      return unsaved.size();
    }
  }

  /** Makes the checkpoints so far durable, and deletes the files that they replace. */
  synchronized void save() {
    List<Unsaved> batch = takeUnsaved();
    try {
      if (!batch.isEmpty()) {
        files.attempt(() -> save(batch));
      }
    } finally {
      batch.forEach(entry -> entry.stack().release());
    }
  }

  /** Lets go of what was never saved, once the files are closed. */
  void close() {
    takeUnsaved().forEach(entry -> entry.stack().release());
  }

  /** A segment that has already been merged into another is deleted without ever being synced. */
  private void save(List<Unsaved> batch) {
    Map<Long, SegmentStack> latest = new TreeMap<>();
    batch.forEach(entry -> latest.put(entry.base().replica(), entry.stack()));
    latest.values().forEach(SegmentStack::sync);
    files.manifest.advance(batch.stream().map(Unsaved::base).toList());
    files.manifest.save();
  }

  private List<Unsaved> takeUnsaved() {
    synchronized (unsaved) {
      List<Unsaved> taken = List.copyOf(unsaved);
      unsaved.clear();
      return taken;
    }
  }

  private void saveLater(StoredReplica replica, SegmentStack stack) {
    Base base =
        new Base(
            replica.shard, replica.id, stack.ids(), stack.newest().horizon(), replica.neededFrom);
    synchronized (unsaved) {
      unsaved.add(new Unsaved(base, stack));
    }
  }

  private SegmentStack install(
      StoredReplica replica, Checkpoint checkpoint, List<NewSegment> created) {
    Segment segment = create(checkpoint::writeTo, replica.state.stack().fileBytes(), created);
    Segment archive = null;
    try {
      if (checkpoint.isArchive()) {
        archive = files.openSegment(segment.ids());
      } else if (checkpoint.hasArchive()) {
        archive = create(checkpoint::writeArchiveTo, 0, created);
      }
      return replica.state.spiller.install(checkpoint, segment, archive);
    } finally {
      segment.release();
      if (archive != null) {
        archive.release();
      }
    }
  }

  private Segment create(
      Consumer<SegmentWriter.Target> contents, long replacedBytes, List<NewSegment> created) {
    try (NewSegment segment = files.newSegment(replacedBytes)) {
      created.add(segment);
      try {
        contents.accept(segment);
      } finally {
        writtenBytes.addAndGet(segment.writtenBytes());
      }
      return files.openSegment(segment.ids());
    }
  }
}
