package io.tidemark.storage.node;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.EpochGone;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.EpochState;
import io.tidemark.types.Stamp;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica from its files: the deltas that the receiver lacks, or else its segments as well.
 * What commits meanwhile follows in further rounds. Otherwise the log could have lost it by the end
 * of a long transfer, and the receiver would start from the segments again and again.
 */
final class Exporter implements Shard.Export {
  private static final int CHUNK_BYTES = 1 << 20;

  /** A receiver that gains no ground on the commits still gets to the end of an export. */
  private static final int MOST_ROUNDS = 16;

  /** What sending any segment costs, as so many bytes of it. */
  private static final int SEGMENT_COST_BYTES = 1 << 20;

  /** What sending an empty delta costs. Its record is found among those of all other replicas. */
  private static final int EPOCH_COST_BYTES = 256;

  private static final int EPOCH_COST_BYTES_PER_REPLICA = 8;

  /** A delta has more rows in a byte than a segment has, and its receiver logs it again. */
  private static final int COST_OF_DELTA_BYTE = 4;

  private final NodeStore store;
  private final NodeFiles files;
  private final StoredReplica replica;
  private final Stamp theirHead;
  private final EpochState firstEnd;
  private final long deltaBytes;
  private final Output out = new Output();
  private final Deque<StoredReplica.Logged> deltas = new ArrayDeque<>();

  /** Up to a chunk of the queued deltas' records, which so need not be read a second time. */
  private final Map<StoredReplica.Logged, LogRecord.Append> kept = new HashMap<>();

  /** Those that have yet to be sent, newest first. */
  private final Deque<FrameFile> segments = new ArrayDeque<>();

  private StoredReplica.Logged end;
  private @Nullable Base base;
  private @Nullable LogReader log;

  private @Nullable TransferPart part;
  private Runnable releaseLog = () -> {};
  private boolean started;
  private boolean isWhole;
  private int rounds;
  private long roundBytes;

  /** Takes the size that each missed delta is to count with against the segments. */
  Exporter(
      NodeStore store, StoredReplica replica, Stamp theirHead, EpochState end, long deltaBytes) {
    this.deltaBytes = deltaBytes;
    this.store = store;
    this.files = store.files;
    this.replica = replica;
    this.theirHead = theirHead;
    this.firstEnd = end;
    this.end = replica.logged(end);
  }

  @Override
  public byte @Nullable [] next() {
    try {
      if (!started) {
        started = true;
        part = plan();
        isWhole = part != TransferPart.DELTAS;
      }
      return part == null ? null : chunk(part);
    } catch (StorageFailure | UncheckedIOException e) {
      replica.needsRewrite = true;
      throw new StorageFailure(
          "shard %d cannot be exported: %s".formatted(replica.shard, e.getMessage()), e);
    }
  }

  @Override
  public boolean isWhole() {
    return isWhole;
  }

  @Override
  public Stamp end() {
    return end.stamp();
  }

  @Override
  public void close() {
    started = true;
    part = null;
    releaseLog.run();
    releaseLog = () -> {};
    if (log != null) {
      log.close();
      log = null;
    }
    segments.forEach(FrameFile::close);
    segments.clear();
  }

  /** Follows the log back from the end, to the receiver's head or else to the segment. */
  private TransferPart plan() {
    boolean isFarBehind = costsMoreThanTheSegments(theirHead, end.stamp());
    if (isFarBehind) {
      replica.ifUnclaimed(this::openNewSegments);
    }
    if (base == null) {
      openFiles(UnaryOperator.identity());
    }
    Base start = requireNonNull(base);
    if (start.stamp().epoch() > end.stamp().epoch()) {
      end = new StoredReplica.Logged(start.stamp(), EpochState.NOT_LOGGED);
    }
    StoredReplica.Logged at =
        followBack(
            end,
            theirHead,
            isFarBehind
                ? start.stamp().epoch()
                : Math.min(theirHead.epoch(), start.stamp().epoch()));
    if (at.stamp().equals(theirHead)) {
      return TransferPart.DELTAS;
    }
    if (at.stamp().epoch() > start.stamp().epoch()) {
      throw lost(at);
    }
    deltas.removeIf(delta -> delta.stamp().epoch() <= start.stamp().epoch());
    return segments.isEmpty() ? TransferPart.EMPTY : TransferPart.SEGMENT;
  }

  /**
   * Queues the deltas back to a head or an epoch, as far as the log has them. Returns their start.
   */
  private StoredReplica.Logged followBack(StoredReplica.Logged last, Stamp head, long oldestEpoch) {
    StoredReplica.Logged at = last;
    long bytes = 0;
    kept.clear();
    while (!at.stamp().equals(head) && at.stamp().epoch() > oldestEpoch) {
      LogRecord.Append record = find(at);
      if (record == null) {
        break;
      }
      deltas.addFirst(at);
      bytes += EPOCH_COST_BYTES + record.changes().length;
      if (bytes <= CHUNK_BYTES) {
        kept.put(at, record);
      }
      at = new StoredReplica.Logged(record.predecessor(), record.previous());
    }
    return at;
  }

  /** A transfer takes a time that follows the replica's size, however many epochs have gone by. */
  private boolean costsMoreThanTheSegments(Stamp after, Stamp last) {
    long epochBytes =
        EPOCH_COST_BYTES
            + (long) EPOCH_COST_BYTES_PER_REPLICA * store.replicaCount()
            + COST_OF_DELTA_BYTE * deltaBytes;
    return files.skipped.countBetween(after.epoch(), last.epoch()) * epochBytes
        > SEGMENT_COST_BYTES + replica.state.stack().fileBytes() + replica.state.size().liveBytes();
  }

  /** Gives the claimed replica a checkpoint if that pays. It can be sent before it is durable. */
  private void openNewSegments() {
    if (costsMoreThanTheSegments(stampOf(replica.state.stack()), replica.tail().stamp())
        && store.checkpointer.fits(replica)) {
      store.checkpointer.write(replica, Checkpoint.Reason.TRIM_LOG, () -> {});
    }
    SegmentStack stack = replica.state.stack();
    openFiles(
        _ -> new Base(replica.shard, replica.id, stack.ids(), stampOf(stack), replica.neededFrom));
  }

  private static Stamp stampOf(SegmentStack stack) {
    return stack.segments().isEmpty() ? Stamp.ORIGIN : stack.newest().horizon();
  }

  private void openFiles(UnaryOperator<Base> fromSaved) {
    openLog(saved -> {
      end = replica.logged(firstEnd);
      Base start = fromSaved.apply(saved);
      base = start;
      releaseLog = files.log.hold(start.logPosition());
      for (long id : start.segments()) {
        segments.add(new FrameFile(files.folder, FileKind.SEGMENT.fileName(id)));
      }
    });
  }

  /**
   * Opens the log as it is now, and runs an action before any delta can move or file be deleted.
   */
  private void openLog(Consumer<Base> withSavedBase) {
    files.write(files.log::write);
    files.manifest.withBase(
        replica.shard,
        replica.id,
        saved -> {
          if (saved == null) {
            throw new EpochGone("this copy of shard %d has been removed".formatted(replica.shard));
          }
          if (log != null) {
            log.close();
          }
          log = files.log.openReader();
          withSavedBase.accept(saved);
        });
  }

  /** Queues what has committed during a round that took several chunks. */
  private void planNextRound() {
    Stamp committed = store.retention().committed();
    if (roundBytes > CHUNK_BYTES
        && ++rounds < MOST_ROUNDS
        && committed.epoch() > end.stamp().epoch()
        && replica.state.find(committed) != null) {
      EpochState next = replica.committedFrom(committed);
      StoredReplica.Logged sent = end;
      openLog(_ -> end = replica.logged(next));
      if (!followBack(end, sent.stamp(), sent.stamp().epoch()).stamp().equals(sent.stamp())) {
        end = sent;
        deltas.clear();
      }
    }
    roundBytes = 0;
  }

  private byte[] chunk(TransferPart planned) {
    if (planned == TransferPart.DELTAS && deltas.isEmpty()) {
      planNextRound();
    }
    TransferPart sent =
        planned == TransferPart.DELTAS && deltas.isEmpty() ? TransferPart.END : planned;
    out.clear();
    Frame.TRANSFER.begin(out);
    out.number(TransferPart.BY_CODE.indexOf(sent));
    part =
        switch (sent) {
          case EMPTY -> TransferPart.DELTAS;
          case SEGMENT -> writeSegment(segments.getLast());
          case DELTAS -> writeDeltas();
          case END -> {
            out.stamp(end.stamp());
            yield null;
          }
        };
    Frame.end(out, 0);
    roundBytes += out.size();
    return out.take();
  }

  private TransferPart writeSegment(FrameFile file) {
    out.number(file.position());
    List<byte[]> frames = new ArrayList<>();
    int bytes = 0;
    boolean ended = false;
    while (!ended && bytes < CHUNK_BYTES) {
      long position = file.position();
      byte[] frame = file.next();
      ended = !file.hasNext();
      requireInPlace(frame, position, ended);
      frames.add(frame);
      bytes += frame.length;
    }
    out.number(bytes).reserve(bytes);
    frames.forEach(frame -> out.append(frame, 0, frame.length));
    if (ended) {
      segments.removeLast().close();
      out.number(segments.size());
    }
    return segments.isEmpty() ? TransferPart.DELTAS : TransferPart.SEGMENT;
  }

  /** Only the sender can write a damaged segment again, so it checks what the receiver will. */
  private static void requireInPlace(byte[] frame, long position, boolean isLast) {
    if (Frame.TRAILER.isKindOf(frame) != isLast
        || (Frame.BLOCK.isKindOf(frame) && Frame.BLOCK.open(frame).number() != position)) {
      throw new StorageFailure("the frame at byte %d is out of place".formatted(position), null);
    }
  }

  private TransferPart writeDeltas() {
    Output frame = new Output();
    out.reserve(kept.values().stream().mapToInt(record -> record.changes().length).sum());
    while (!deltas.isEmpty() && out.size() < CHUNK_BYTES) {
      StoredReplica.Logged delta = deltas.removeFirst();
      LogRecord.Append record = kept.containsKey(delta) ? kept.remove(delta) : find(delta);
      if (record == null) {
        throw lost(delta);
      }
      record.writeTo(frame);
      out.bytes(frame.array(), 0, frame.size());
      frame.clear();
    }
    return TransferPart.DELTAS;
  }

  private LogRecord.@Nullable Append find(StoredReplica.Logged delta) {
    return requireNonNull(log).find(delta.position(), replica.id, delta.stamp());
  }

  private static StorageFailure lost(StoredReplica.Logged delta) {
    return new StorageFailure("the log's record of %s is damaged".formatted(delta.stamp()), null);
  }
}
