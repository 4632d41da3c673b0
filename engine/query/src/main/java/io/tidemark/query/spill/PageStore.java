package io.tidemark.query.spill;

import io.tidemark.runtime.Disk;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages that one run of a query has put aside: in the node's pool while that has room to
 * spare, and otherwise in temporary files. Safe from any thread.
 */
public final class PageStore implements AutoCloseable {
  /** A file's space comes back only once all of its pages are freed. */
  private static final long FILE_BYTES = 128 << 20;

  private static final int QUOTA_STEP_BYTES = 1 << 20;

  /** What a page takes on the heap besides its bytes. */
  private static final int HANDLE_BYTES = 96;

  private final Workspace workspace;
  private final MemoryPool pool;
  private final Set<SpillFile> files = new LinkedHashSet<>();

  /** Is held during a write, so that freeing and closing need not wait for the disk. */
  private final Object appending = new Object();

  private @Nullable SpillFile newest;
  private long heldBytes;
  private boolean closed;

  /** Bytes that can be read any number of times, and are freed once. */
  public interface Handle {
    /** Returns the bytes, which nobody may change. It may wait for the disk. */
    byte[] read();

    void free();
  }

  private static final class SpillFile {
    final Disk.File file;
    long sizeBytes;
    long quotaBytes;
    int pages;

    SpillFile(Disk.File file) {
      this.file = file;
    }
  }

  public PageStore(Workspace workspace, MemoryPool pool) {
    this.workspace = workspace;
    this.pool = pool;
  }

  /**
   * Takes over a page. It may wait for the disk, and throws {@link SqlException} if that is full.
   */
  public Handle put(byte[] page) {
    if (tryHold(page.length)) {
      return new InMemory(page);
    }
    try {
      synchronized (appending) {
        OnDisk place = allot(page);
        place.file.file.append(ByteBuffer.wrap(page));
        return place;
      }
    } catch (UncheckedIOException e) {
      throw diskFailure(e.getMessage());
    }
  }

  /** Frees all pages. */
  @Override
  public synchronized void close() {
    release(heldBytes);
    List.copyOf(files).forEach(this::discard);
    closed = true;
  }

  private synchronized boolean tryHold(int bytes) {
    requireOpen();
    if (!pool.tryReserve(HANDLE_BYTES)) {
      throw QueryVectors.othersHoldTheMemory();
    }
    boolean fits =
        pool.usedBytes() + bytes <= workspace.spillThresholdBytes() && pool.tryReserve(bytes);
    heldBytes += HANDLE_BYTES + (fits ? bytes : 0);
    return fits;
  }

  private synchronized OnDisk allot(byte[] page) {
    requireOpen();
    if (newest == null || newest.sizeBytes >= FILE_BYTES || !files.contains(newest)) {
      newest = new SpillFile(workspace.disk().newFile());
      files.add(newest);
    }
    if (newest.sizeBytes + page.length > newest.quotaBytes) {
      int more = Math.max(page.length, QUOTA_STEP_BYTES);
      workspace.disk().reserve(more);
      newest.quotaBytes += more;
    }
    OnDisk place = new OnDisk(newest, page);
    newest.sizeBytes += page.length;
    newest.pages++;
    return place;
  }

  private void requireOpen() {
    if (closed) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the query was cancelled");
    }
  }

  private synchronized void release(long bytes) {
    if (!closed) {
      heldBytes -= bytes;
      pool.release(bytes);
    }
  }

  private synchronized void removePageOf(SpillFile file) {
    release(HANDLE_BYTES);
    if (--file.pages == 0) {
      discard(file);
    }
  }

  /** Freeing a file's blocks takes too long for the event loop, on which a query ends. */
  private void discard(SpillFile file) {
    if (files.remove(file)) {
      var _ =
          CompletableFuture.runAsync(file.file::close, workspace.threads())
              .whenComplete((_, _) -> workspace.disk().release(file.quotaBytes));
    }
  }

  private static SqlException diskFailure(@Nullable String cause) {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "a temporary file of the query has failed: " + cause);
  }

  private static int checksumOf(byte[] page) {
    CRC32C crc = new CRC32C();
    crc.update(page);
    return (int) crc.getValue();
  }

  private final class InMemory implements Handle {
    private byte[] page;

    InMemory(byte[] page) {
      this.page = page;
    }

    @Override
    public byte[] read() {
      return page;
    }

    @Override
    public void free() {
      release(HANDLE_BYTES + page.length);
      page = new byte[0];
    }
  }

  private final class OnDisk implements Handle {
    private final SpillFile file;
    private final long position;
    private final int length;
    private final int checksum;

    OnDisk(SpillFile file, byte[] page) {
      this.file = file;
      position = file.sizeBytes;
      length = page.length;
      checksum = checksumOf(page);
    }

    @Override
    public byte[] read() {
      byte[] page = new byte[length];
      try {
        file.file.read(position, ByteBuffer.wrap(page));
      } catch (UncheckedIOException e) {
        throw diskFailure(e.getMessage());
      }
      if (checksumOf(page) != checksum) {
        throw diskFailure("it has a wrong checksum");
      }
      return page;
    }

    @Override
    public void free() {
      removePageOf(file);
    }
  }
}
