package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.MemoryPool;
import java.util.List;

/**
 * Bounds the lists of all sources together, since each node that reads them keeps them on its heap.
 * A look takes little more, but for the files that are new. Safe from any thread.
 */
final class ListRoom {
  /** What a listed file takes besides its texts and groups, packed and unpacked. */
  private static final int FILE_BYTES = 160;

  /** Texts that do not compress are also in the coordinators' log, its snapshot and buffers. */
  private static final int BYTES_PER_CHARACTER = 4;

  private static final int GROUP_BYTES = 64;

  /** No list of up to this size is refused for the others' sake. */
  private static final int SMALL_BYTES = 256 << 10;

  private final long limitBytes;
  private long usedBytes;

  /** Takes the pool of all that sources fetch, only for its size. */
  ListRoom(MemoryPool fetches) {
    limitBytes = 2 * fetches.limitBytes();
  }

  static ListRoom of(SourceType.Surroundings node) {
    return node.budget(ListRoom.class, ListRoom::new);
  }

  /** Returns what a file of one group takes. */
  static long bytesOf(ObjectStore.Version object) {
    return FILE_BYTES
        + GROUP_BYTES
        + BYTES_PER_CHARACTER * ((long) object.name().length() + object.version().length());
  }

  static long bytesOf(List<FoundFile> files) {
    return files.stream()
        .mapToLong(file ->
            bytesOf(file.object()) + GROUP_BYTES * Math.max(0L, file.groupRows().length - 1))
        .sum();
  }

  Claim claim(FilePlace place) {
    return new Claim(place);
  }

  /** What one source's list takes. */
  final class Claim implements AutoCloseable {
    private final FilePlace place;
    private long bytes;
    private boolean isClosed;

    private Claim(FilePlace place) {
      this.place = place;
    }

    /** Notes the size of a list that exists, whether or not it fits. */
    void set(long newBytes) {
      synchronized (ListRoom.this) {
        if (!isClosed) {
          usedBytes += newBytes - bytes;
          bytes = newBytes;
        }
      }
    }

    /** Makes sure of so many bytes in all, or fails. */
    void require(long wantedBytes) {
      synchronized (ListRoom.this) {
        if (wantedBytes > Math.max(bytes, SMALL_BYTES)
            && usedBytes - bytes + wantedBytes > limitBytes) {
          throw ObjectStoreFailure.unreadable(
              "%s has too many files, since the lists of all sources together may take %d MB of a node's heap; give the nodes more memory, or merge the files"
                  .formatted(place, limitBytes >> 20));
        }
        set(Math.max(bytes, wantedBytes));
      }
    }

    @Override
    public void close() {
      synchronized (ListRoom.this) {
        set(0);
        isClosed = true;
      }
    }
  }
}
