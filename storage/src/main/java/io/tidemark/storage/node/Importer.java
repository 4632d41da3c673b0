package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.Shard;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.shard.SegmentReader;
import io.tidemark.storage.shard.ShardState;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Takes in an export. A segment is built beside the old copy, which stays until it is complete. */
final class Importer implements Shard.Import {

  private final NodeStore store;
  private final NodeFiles files;
  private final NodeShard target;
  private final SegmentReader reader;
  private Disk.@Nullable File segment;
  private long segmentId;
  private @Nullable Stamp end;

  Importer(NodeStore store, NodeShard target) {
    this.store = store;
    this.files = store.files;
    this.target = target;
    this.reader = new SegmentReader(target.copy.shard, store.memory);
    target.rollBackTo(target.head().epoch());
  }

  @Override
  public void accept(byte[] chunk) {
    Input in = Frame.TRANSFER.open(chunk);
    switch (TransferPart.BY_CODE.get(in.smallNumber())) {
      case EMPTY ->
          store.replace(
              target,
              new ShardState(target.copy.shard, store.memory),
              Base.NO_SEGMENT,
              SegmentSize.NONE);
      case SEGMENT -> files.write(() -> acceptSegment(in));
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
    reader.close();
    if (segment != null) {
      segment.close();
      segment = null;
      files.attempt(() -> files.folder.delete(FileKind.SEGMENT.fileName(segmentId)));
    }
  }

  private void acceptSegment(Input in) {
    if (segment == null) {
      segmentId = files.manifest.newId();
      segment = files.folder.create(FileKind.SEGMENT.fileName(segmentId));
    }
    Disk.File file = segment;
    while (in.hasMore()) {
      byte[] frame = in.bytes();
      reader.accept(frame);
      file.append(ByteBuffer.wrap(frame));
    }
    if (reader.isComplete()) {
      file.sync();
      store.replace(
          target, reader.take(), segmentId, new SegmentSize(file.size(), reader.dataBytes()));
      segment = null;
      file.close();
    }
  }

  private void acceptDeltas(Input in) {

    while (in.hasMore()) {
      if (!(LogRecord.read(in.bytes()) instanceof LogRecord.Append record)
          || !record.predecessor().equals(target.head())) {
        throw incomplete();
      }
      target.copy.copy(record);
    }
    // Writing here holds a fast sender to the pace of this disk.
    files.write(files.log::write);
  }

  private StorageFailure incomplete() {
    return new StorageFailure(
        "an import of shard %d lacks what follows %s".formatted(target.copy.shard, target.head()),
        null);
  }
}
