package io.tidemark.storage.segment;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.storage.memory.Budget;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open file of a segment. It counts its holders, and closes when the last lets go. Safe from any
 * thread.
 */
public final class SegmentFile {
  /**
   * What all the segments of a store share.
   *
   * @param openBytes the size of all open files
   * @param onDamage hears of an indexed file that can no longer be read
   */
  public record Context(Budget budget, AtomicLong openBytes, Consumer<StorageFailure> onDamage) {}

  final long id;
  final Directory directory;
  final Disk.File file;
  final long fileBytes;
  private final String name;
  private final Context context;
  private final AtomicInteger holders = new AtomicInteger(1);

  /** Filled in before any reader can see the segment. */
  final Map<TableId, PartIndex> indexes = new LinkedHashMap<>();

  private boolean indexed;
  private volatile boolean synced;

  /** Takes over a file, and closes it if it has no sound directory. The caller is the holder. */
  public SegmentFile(long id, String name, Disk.File file, boolean synced, Context context) {
    this.synced = synced;
    this.id = id;
    this.name = name;
    this.file = file;
    this.context = context;
    try {
      this.fileBytes = file.size();
      this.directory = Directory.read(new FrameFile(name, file));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
    context.openBytes.addAndGet(fileBytes);
    context.budget.countStoredKeys(directory.sum(Directory.Part::keys));
  }

  void index() {
    index(context.budget.filterBitsPerKey(directory.isWhole()));
  }

  void indexAsArchive() {
    index(0);
  }

  private void index(double filterBits) {
    if (indexed) {
      return;
    }
    Budget budget = context.budget;
    directory
        .parts()
        .forEach((table, part) -> {
          if (part.keys() > 0) {
            PartIndex index = new PartIndex(this, table, part, filterBits, budget.memory);
            indexes.put(table, index);
            budget.countIndexBytes(index.bytes());
          }
        });
    indexed = true;
  }

  void sync() {
    if (!synced) {
      file.sync();
      synced = true;
    }
  }

  /** Adds a holder. The caller must know that there still is one. */
  void retain() {
    holders.incrementAndGet();
  }

  public void release() {
    if (holders.decrementAndGet() == 0) {
      for (PartIndex index : indexes.values()) {
        context.budget.countIndexBytes(-index.bytes());
        index.free();
      }
      context.openBytes.addAndGet(-fileBytes);
      context.budget.countStoredKeys(-directory.sum(Directory.Part::keys));
      try {
        file.close();
      } catch (UncheckedIOException e) {
        context.onDamage.accept(new StorageFailure(name + " cannot be closed", e));
      }
    }
  }

  /** Returns null if the file knows nothing of the table. */
  @Nullable BlockReader readAll(TableId table) {
    Directory.Part part = directory.parts().get(table);
    return part == null ? null : readAll(part);
  }

  BlockReader readAll(Directory.Part part) {
    return new BlockReader(this, true).seek(part.start(), part.end(), BlockReader.MAX_READ_BYTES);
  }

  /** Until it is indexed, nothing depends on the file, and the caller decides what to do. */
  RuntimeException failure(long position, RuntimeException cause) {
    if (!indexed && cause instanceof UncheckedIOException) {
      return cause;
    }
    StorageFailure failure =
        new StorageFailure(
            "%s cannot be read at byte %d: %s".formatted(name, position, cause.getMessage()),
            cause);
    if (indexed) {
      context.onDamage.accept(failure);
    }
    return failure;
  }
}
