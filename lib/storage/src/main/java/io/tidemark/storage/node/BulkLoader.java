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
import org.jspecify.annotations.Nullable;

/**
 * Fills a store that is not open, with rows that are in scan order. They go straight into segments,
 * so the memory taken does not depend on their number. Safe from any thread.
 */
public final class BulkLoader {
  /** Takes one replica's rows. */
  public interface Sink {
    /**
     * Adds rows. All of a table's come together and in {@link ScanOrder}. A value is NULL where
     * only the other epoch has the key.
     *
     * @param earlier the values of the earlier epoch, or null if they are the same
     * @throws IllegalArgumentException if they are out of order
     */
    void add(TableId table, BytesVector keys, BytesVector values, @Nullable BytesVector earlier);

    default void add(TableId table, BytesVector keys, BytesVector values) {
      add(table, keys, values, null);
    }
  }

  private final Disk folder;
  private final Manifest manifest;
  private final long maxFileBytes;

  public BulkLoader(Disk dataFolder) {
    folder = dataFolder.folder(StoreOpener.FOLDER);
    manifest = Manifest.open(folder);
    maxFileBytes = NewSegment.maxFileBytes(folder.freeBytes());
  }

  /** Writes a replica that holds one committed epoch, or two with the earlier one first. */
  public void load(int shard, List<Stamp> stamps, Consumer<Sink> rows) {
    try (NewSegment segment = new NewSegment(folder, manifest, maxFileBytes, (_, _) -> true, 0)) {
      SortedRows writer = new SortedRows(segment, shard, stamps);
      rows.accept(writer::add);
      writer.finish();
      for (long id : segment.ids()) {
        try (Disk.File file = folder.open(FileKind.SEGMENT.fileName(id))) {
          file.sync();
        }
      }
      manifest.add(
          new Base(shard, manifest.newId(), segment.ids(), stamps.getLast(), manifest.log().end()));
    }
  }

  /** Makes all the replicas part of the store, durably. Until then it has none of them. */
  public void finish() {
    manifest.save();
  }
}
