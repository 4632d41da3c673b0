package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.TableId;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.Manifest;
import io.tidemark.storage.segment.SortedRows;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fills a store that is not open, with rows that are in scan order. They go straight into segments,
 * so the memory taken does not depend on their number. Safe from any thread.
 */
public final class BulkLoader {
  /** Takes one replica's rows. */
  public interface Sink {
    /**
     * Adds rows. All of a table's come together and in {@link ScanOrder}, and no value is NULL.
     *
     * @throws IllegalArgumentException if they are out of order
     */
    void add(TableId table, BytesVector keys, BytesVector values);
  }

  private final Disk folder;
  private final Manifest manifest;

  public BulkLoader(Disk dataFolder) {
    folder = dataFolder.folder(StoreOpener.FOLDER);
    manifest = Manifest.open(folder);
  }

  /** Writes a replica that holds this one committed epoch. */
  public void load(int shard, Stamp stamp, Consumer<Sink> rows) {
    long segment = manifest.newId();
    try (Disk.File file = folder.create(FileKind.SEGMENT.fileName(segment))) {
      SortedRows writer = new SortedRows(file, shard, stamp);
      rows.accept(writer::add);
      writer.finish();
      file.sync();
    }
    manifest.add(new Base(shard, manifest.newId(), List.of(segment), stamp, manifest.log().end()));
  }

  /** Makes all the replicas part of the store, durably. Until then it has none of them. */
  public void finish() {
    manifest.save();
  }
}
