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
import io.tidemark.storage.shard.EpochState;
import io.tidemark.types.Stamp;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica from its files: the deltas that the receiver lacks, or else its segments as well.
 */
final class Exporter implements Shard.Export {
  private static final int CHUNK_BYTES = 1 << 20;

  private final NodeFiles files;
  private final StoredReplica replica;
  private final Stamp theirHead;
  private final Output out = new Output();
  private final Deque<StoredReplica.Logged> deltas = new ArrayDeque<>();

  /** Those that have yet to be sent, newest first. */
  private final Deque<FrameFile> segments = new ArrayDeque<>();

  private StoredReplica.Logged end;
  private @Nullable Base base;
  private @Nullable LogReader log;

  private @Nullable TransferPart part;
  private boolean started;

  Exporter(NodeFiles files, StoredReplica replica, Stamp theirHead, StoredReplica.Logged end) {
    this.files = files;
    this.replica = replica;
    this.theirHead = theirHead;
    this.end = end;
  }

  @Override
  public byte @Nullable [] next() {
    try {
      if (!started) {
        started = true;
        part = plan();
      }
      return part == null ? null : chunk(part);
    } catch (StorageFailure | UncheckedIOException e) {
      replica.needsRewrite = true;
      throw new StorageFailure(
          "shard %d cannot be exported: %s".formatted(replica.shard, e.getMessage()), e);
    }
  }

  @Override
  public void close() {
    started = true;
    part = null;
    if (log != null) {
      log.close();
      log = null;
    }
    segments.forEach(FrameFile::close);
    segments.clear();
  }

  /** Follows the log back from the end, to the receiver's head or else to the segment. */
  private TransferPart plan() {
    files.write(files.log::write);
    files.manifest.withBase(replica.shard, replica.id, this::openFiles);
    Base start = requireNonNull(base);
    if (start.stamp().epoch() > end.stamp().epoch()) {
      end = new StoredReplica.Logged(start.stamp(), EpochState.NOT_LOGGED);
    }
    long oldestUseful = Math.min(theirHead.epoch(), start.stamp().epoch());
    StoredReplica.Logged at = end;
    while (!at.stamp().equals(theirHead) && at.stamp().epoch() > oldestUseful) {
      LogRecord.Append record = find(at);
      if (record == null) {
        break;
      }
      deltas.addFirst(at);
      at = new StoredReplica.Logged(record.predecessor(), record.previous());
    }
    if (at.stamp().equals(theirHead)) {
      return TransferPart.DELTAS;
    }
    if (at.stamp().epoch() > start.stamp().epoch()) {
      throw lost(at);
    }
    deltas.removeIf(delta -> delta.stamp().epoch() <= start.stamp().epoch());
    return segments.isEmpty() ? TransferPart.EMPTY : TransferPart.SEGMENT;
  }

  private void openFiles(@Nullable Base current) {
    if (current == null) {
      throw new EpochGone("this copy of shard %d has been removed".formatted(replica.shard));
    }
    base = current;
    log = files.log.openReader();
    for (long id : current.segments()) {
      segments.add(new FrameFile(files.folder, FileKind.SEGMENT.fileName(id)));
    }
  }

  private byte[] chunk(TransferPart planned) {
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
    return out.take();
  }

  private TransferPart writeSegment(FrameFile file) {
    out.number(file.position());
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    boolean ended = false;
    while (!ended && frames.size() < CHUNK_BYTES) {
      byte[] frame = file.next();
      ended = Frame.TRAILER.isKindOf(frame);
      frames.writeBytes(frame);
    }
    out.bytes(frames.toByteArray());
    if (ended) {
      segments.removeLast().close();
      out.number(segments.size());
    }
    return segments.isEmpty() ? TransferPart.DELTAS : TransferPart.SEGMENT;
  }

  private TransferPart writeDeltas() {
    Output frame = new Output();
    while (!deltas.isEmpty() && out.size() < CHUNK_BYTES) {
      LogRecord.Append record = find(deltas.getFirst());
      if (record == null) {
        throw lost(deltas.getFirst());
      }
      record.writeTo(frame);
      out.bytes(frame.take());
      deltas.removeFirst();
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
