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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An open segment. It counts its holders, and closes when the last lets go. Safe from any thread.
 */
public final class Segment {
  /**
   * What all the segments of a store share.
   *
   * @param onDamage hears of an indexed segment that can no longer be read
   */
  public record Context(Budget budget, Consumer<StorageFailure> onDamage) {}

  public final long id;
  public final Directory directory;
  final Disk.File file;
  final long fileBytes;
  private final String name;
  private final Context context;
  private final AtomicInteger holders = new AtomicInteger(1);

  /** Filled in before any reader can see the segment. */
  private final Map<TableId, PartIndex> indexes = new LinkedHashMap<>();

  private boolean indexed;
  private volatile boolean synced;

  /** Takes over a file, and closes it if it has no sound directory. The caller is the holder. */
  public Segment(long id, String name, Disk.File file, boolean synced, Context context) {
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
    context.budget.countStoredKeys(directory.sum(Directory.Part::keys));
  }

  /** Reads the whole segment, so that keys can be looked up in it. */
  public void index() {
    index(context.budget.filterBitsPerKey(directory.isWhole()));
  }

  /** As {@link #index()}, for a segment that is the only place to look, and so needs no filter. */
  public void indexAsArchive() {
    index(0);
  }

  private void index(double filterBits) {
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

  public long fileBytes() {
    return fileBytes;
  }

  public void sync() {
    if (!synced) {
      file.sync();
      synced = true;
    }
  }

  /** Adds a holder. The caller must know that there still is one. */
  public Segment retain() {
    holders.incrementAndGet();
    return this;
  }

  public void release() {
    if (holders.decrementAndGet() == 0) {
      for (PartIndex index : indexes.values()) {
        context.budget.countIndexBytes(-index.bytes());
        index.free();
      }
      context.budget.countStoredKeys(-directory.sum(Directory.Part::keys));
      try {
        file.close();
      } catch (UncheckedIOException e) {
        context.onDamage.accept(new StorageFailure(name + " cannot be closed", e));
      }
    }
  }

  /** Returns null if the table has no records here. */
  @Nullable PartIndex indexOf(TableId table) {
    return indexes.get(table);
  }

  BlockReader readAll(Directory.Part part) {
    return new BlockReader(this, true).seek(part.start(), part.end(), BlockReader.MAX_READ_BYTES);
  }

  /** Until it is indexed, nothing depends on the segment, and the caller decides what to do. */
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
