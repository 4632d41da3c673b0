package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.format.Output;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * The node's log. A record's position counts bytes across all files. Appending only queues; the
 * calls that touch the disk say so. Safe from any thread.
 */
public final class WriteAheadLog {
  private static final String DRAFT = "log.draft";
  private static final int COPY_BYTES = 1 << 20;
  private static final int FREE_BYTES_PER_HELD_BYTE = 4;

  private final Disk folder;
  private final NavigableSet<Long> fileStarts;
  private final Queue<Long> holds = new ConcurrentLinkedQueue<>();
  private volatile long fileBytes = Long.MAX_VALUE;
  private volatile long end;

  private final Object queueLock = new Object();
  private Output queue = new Output();
  private long emptyDeltas;

  /** What goes at the end. That stays where it is meanwhile, so no later record lies before it. */
  private @Nullable EmptyDeltas gathering;

  private final Object fileLock = new Object();
  private Output spare = new Output();
  private Disk.@Nullable File file;
  private volatile long written;
  private long synced;
  private boolean folderChanged;

  /** Stays set if an append fails. Unlike a failed sync, that leaves the file fit to be synced. */
  private boolean isAppending;

  private @Nullable UncheckedIOException failure;

  /**
   * Opens the log, to go on in a new file. That leaves a torn tail where it is, never to be
   * extended.
   *
   * @param earliestEnd the highest position that the manifest names, which a crash may have lost
   */
  public WriteAheadLog(Disk folder, long earliestEnd) {
    this.folder = folder;
    fileStarts = new ConcurrentSkipListSet<>(FileKind.LOG.list(folder));
    written = earliestEnd;
    if (!fileStarts.isEmpty()) {
      String name = FileKind.LOG.fileName(fileStarts.last());
      try (Disk.File last = folder.open(name)) {
        written = Math.max(written, fileStarts.last() + last.size());
        makeDurable(name, last);
      }
    }

    synced = written;
    end = written;
  }

  /** Queues a record, and returns its position. Empty deltas that follow each other share one. */
  public long append(LogRecord record) {
    synchronized (queueLock) {
      if (record instanceof LogRecord.Append append && EmptyDeltas.isEmpty(append)) {
        if (gathering != null && gathering.matches(append)) {
          gathering.add(append);
        } else {
          endGathering();
          gathering = new EmptyDeltas(append);
        }
        emptyDeltas++;
        return end;
      }
      endGathering();
      long position = end;
      int before = queue.size();
      record.writeTo(queue);
      end = position + queue.size() - before;
      return position;
    }
  }

  public long end() {
    return end;
  }

  /** Returns how many empty deltas were queued. They take next to no room, but time to replay. */
  public long emptyDeltas() {
    synchronized (queueLock) {
      return emptyDeltas;
    }
  }

  /** Returns how much is in memory and not yet written. */
  public long queuedBytes() {
    return end - written;
  }

  /** Returns about how much the files hold. */
  public long bytes() {
    Long first = fileStarts.ceiling(0L);
    return first == null ? 0 : end - first;
  }

  /** Sets the size from which a file is full. Only whole files can be deleted. */
  public void limitFileBytes(long bytes) {
    fileBytes = bytes;
  }

  /** Writes all queued records. */
  public void write() {
    changeFiles(this::writeQueue);
  }

  /** Writes all queued records, and makes them durable. */
  public void sync() {
    changeFiles(() -> {
      writeQueue();
      syncFile();
    });
  }

  /** Forgets the queued records, when nothing can be written any more. */
  public void discardQueue() {
    synchronized (queueLock) {
      gathering = null;
      queue.clear();
    }
  }

  /** Opens the files as they are now. It must not run at the same time as {@link #deleteBefore}. */
  public LogReader openReader() {
    return new LogReader(folder, List.copyOf(fileStarts));
  }

  /**
   * Keeps the records from a position on, for as long as the disk can spare the room. Returns what
   * ends that. It must not run at the same time as {@link #deleteBefore}.
   */
  public Runnable hold(long position) {
    holds.add(position);
    return () -> holds.remove(position);
  }

  /** Deletes the files that hold only records before the position, unless they are held. */
  public void deleteBefore(long position) {
    changeFiles(() -> {
      if (isFull()) {
        startFile();
      }
    });
    Long kept = fileStarts.floor(firstHeld(position));
    for (long start : kept == null ? List.<Long>of() : List.copyOf(fileStarts.headSet(kept))) {
      fileStarts.remove(start);
      folder.delete(FileKind.LOG.fileName(start));
    }
  }

  public void close() {
    synchronized (fileLock) {
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }

  private long firstHeld(long position) {
    if (holds.isEmpty()) {
      return position;
    }
    long spareBytes = (folder.freeBytes() - folder.reservedBytes()) / FREE_BYTES_PER_HELD_BYTE;
    return holds.stream().filter(held -> position - held <= spareBytes).reduce(position, Math::min);
  }

  /** A sync after a failed one can succeed without saving anything, so a failure must last. */
  private void changeFiles(Runnable change) {
    synchronized (fileLock) {
      if (failure != null) {
        throw failure;
      }
      try {
        change.run();
      } catch (UncheckedIOException e) {
        failure = e;
        cutUnsyncedTail(e);
        throw e;
      }
    }
  }

  /**
   * The last file may have records that were never synced, and new ones will build on them. If its
   * last fsync failed, the cache has pages that no later one writes, so only a replica is safe.
   * With no room for that, the log can be read but confirms nothing.
   */
  private void makeDurable(String name, Disk.File last) {
    try {
      try (Disk.File copy = folder.create(DRAFT)) {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BYTES, last.size()));
        for (long at = 0, size = last.size(); at < size; at += COPY_BYTES) {
          last.read(at, buffer.clear().limit((int) Math.min(COPY_BYTES, size - at)));
          copy.append(buffer.flip());
        }
        copy.sync();
      }
      folder.rename(DRAFT, name);
      folder.syncFolder();
    } catch (UncheckedIOException e) {
      failure = e;
      folder.delete(DRAFT);
      last.sync();
    }
  }

  private void cutUnsyncedTail(UncheckedIOException cause) {
    try {
      if (file != null) {
        file.truncate(synced - fileStarts.last());
        if (isAppending && synced > fileStarts.last()) {
          // Opening copies the last file, and a full disk has room only for an empty one.
          file.sync();
          folder.create(FileKind.LOG.fileName(synced)).close();
        }
      }
    } catch (UncheckedIOException e) {
      cause.addSuppressed(e);
    }
  }

  private void writeQueue() {
    Output records = takeQueue();
    int bytes = records.size();
    long start = written;
    if (bytes > 0) {
      Disk.File current = currentFile();
      isAppending = true;
      if (!folder.admitsCommits(bytes)) {
        throw new UncheckedIOException(
            new IOException("No space left on device, beyond the reserve for small commits"));
      }
      records.drainTo(current);
      isAppending = false;
      written = start + bytes;
    }
  }

  private Output takeQueue() {
    synchronized (queueLock) {
      endGathering();
      Output taken = queue;
      queue = spare;
      spare = taken;
      return taken;
    }
  }

  private void endGathering() {
    if (gathering != null) {
      int before = queue.size();
      gathering.writeTo(queue);
      gathering = null;
      end = end + queue.size() - before;
    }
  }

  private boolean isFull() {
    return file != null && written - fileStarts.last() >= fileBytes;
  }

  private Disk.File currentFile() {
    return file == null || isFull() ? startFile() : file;
  }

  private Disk.File startFile() {
    syncFile();
    close();
    Disk.File created = folder.create(FileKind.LOG.fileName(written));
    file = created;
    folderChanged = true;
    fileStarts.add(written);
    return created;
  }

  private void syncFile() {
    if (file != null && synced < written) {
      file.sync();
      if (folderChanged) {
        folder.syncFolder();
        folderChanged = false;
      }
      synced = written;
    }
  }
}
