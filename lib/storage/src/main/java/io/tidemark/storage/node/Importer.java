package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.UnsoundImport;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.storage.shard.Spiller;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes in an export. Segments are written beside the old replica, which stays until all are there
 * unless the disk cannot hold both.
 */
final class Importer implements Shard.Import {
  /** One sync of a whole segment would hold up the log's syncs, and all other transfers. */
  private static final int MAX_UNSYNCED_BYTES = 16 << 20;

  private final NodeStore store;
  private final NodeFiles files;
  private final NodeShard target;
  private final LongPredicate wantsEpoch;

  /** The segments that no replica has taken over yet, oldest first. */
  private final List<Long> segments = new ArrayList<>();

  private Disk.@Nullable File file;
  private long syncedBytes;
  private @Nullable Stamp end;

  Importer(NodeStore store, NodeShard target, LongPredicate wantsEpoch) {
    this.wantsEpoch = wantsEpoch;
    this.store = store;
    this.files = store.files;
    this.target = target;
    target.rollBackTo(target.head().epoch());
  }

  @Override
  public void accept(byte[] chunk) {
    Input in = Frame.TRANSFER.open(chunk);
    switch (TransferPart.BY_CODE.get(in.smallNumber())) {
      case EMPTY -> replaceReplica();
      case SEGMENT -> {
        requireRoom(chunk.length);
        files.write(() -> acceptSegment(in));
      }
      case DELTAS -> acceptDeltas(in);
      case END -> end = in.stamp();
    }
  }

  @Override
  public void finish() {
    if (!target.head().equals(end)) {
      throw incomplete();
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
    files.attempt(() -> segments.forEach(id -> files.folder.delete(FileKind.SEGMENT.fileName(id))));
    segments.clear();
  }

  /** A write that failed would take the store's other replicas out of service too. */
  private void requireRoom(int bytes) {
    if (!files.hasRoomFor(bytes, 0) && target.replica.state.stack().fileBytes() > 0) {
      // The sender holds a later committed epoch, so nothing can go on from this replica's.
      store.replace(target, new ShardState(target.replica.shard, store.budget));
      store.checkpointer.save();
      files.write(files.manifest::save);
    }
    if (!files.hasRoomFor(bytes, 0)) {
      throw new NoRoom("the disk has no room for a replica of shard " + target.replica.shard);
    }
  }

  private void acceptSegment(Input in) {
    if (file == null) {
      syncedBytes = 0;
      segments.add(files.manifest.newId());
      file = files.folder.create(FileKind.SEGMENT.fileName(segments.getLast()));
    }
    if (in.number() != file.size()) {
      throw incomplete();
    }
    file.append(ByteBuffer.wrap(in.bytes()));
    if (in.hasMore() || file.size() - syncedBytes >= MAX_UNSYNCED_BYTES) {
      file.sync();
      syncedBytes = file.size();
    }
    if (in.hasMore()) {
      file.close();
      file = null;
      if (in.number() == 0) {
        replaceReplica();
      }
    }
  }

  private void replaceReplica() {
    store.replace(target, openSegments());
    segments.clear();
    store.evictor.keepUp();
  }

  private ShardState openSegments() {
    try {
      return Spiller.open(
          target.replica.shard,
          store.budget,
          files::hasRoomFor,
          files.openStack(segments.reversed()));
    } catch (StorageFailure e) {
      throw files.failure() == null ? new UnsoundImport(e) : e;
    }
  }

  private void acceptDeltas(Input in) {
    while (in.hasMore()) {
      if (!(LogRecord.read(in.bytes()) instanceof LogRecord.Append record)) {
        throw incomplete();
      }
      if (wantsEpoch.test(record.stamp().epoch())) {
        if (!record.predecessor().equals(target.head())) {
          throw incomplete();
        }
        target.copy(record);
      }
    }
    // Writing here holds a fast sender to the pace of this disk.
    files.write(files.log::write);
  }

  private StorageFailure incomplete() {
    return new StorageFailure(
        "an import of shard %d lacks what follows %s"
            .formatted(target.replica.shard, target.head()),
        null);
  }
}
