package io.tidemark.worker;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.NoteFile;
import io.tidemark.types.Stamp;
import io.tidemark.worker.HistoryKeeper.Saved;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a worker knows of the history, on its disk. One file has all of it as of some time. Later
 * commits are appended to another, which takes one fsync and no new file. Calls block.
 */
final class HistoryFiles {
  static final int FORMAT = 1;

  private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);
  private static final String COMMITS = "commits";

  /** A stamp, and a checksum of it and the id of the generation in which it was noted. */
  private static final int NOTE_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** Within one block, appending needs no room on a full disk. */
  private static final int MAX_NOTES = 4096 / NOTE_BYTES;

  private final Disk disk;
  private final NoteFile<Saved> whole;
  private Disk.@Nullable File commits;
  private int notes;

  /** What this process last wrote whole, unless it has failed to since. */
  private @Nullable Saved base;

  HistoryFiles(Disk disk) {
    this.disk = disk;
    whole = new NoteFile<>(disk, "generation", Saved.class, FORMAT);
  }

  Optional<Saved> load() {
    return whole.load().map(this::withAppended);
  }

  /** Makes a record durable, or throws {@link UncheckedIOException}. */
  void write(Saved saved) {
    Stamp committed = saved.committed();
    if (committed != null
        && base != null
        && notes < MAX_NOTES
        && saved.equals(base.committing(committed))) {
      try {
        append(note(saved.id(), committed));
        return;
      } catch (UncheckedIOException e) {
        LOG.debug("A commit cannot be appended, so all is written anew", e);
      }
    }
    Disk.File outdated = commits;
    commits = null;
    base = null;
    notes = 0;
    if (outdated != null) {
      outdated.close();
    }
    whole.write(saved);
    base = saved;
  }

  private void append(ByteBuffer note) {
    Disk.File file = commits;
    if (file == null) {
      file = disk.create(COMMITS);
      commits = file;
      disk.syncFolder();
    }
    file.append(note);
    file.sync();
    notes++;
  }

  private Saved withAppended(Saved written) {
    Saved newest = written;
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(disk.list().contains(COMMITS) ? disk.readAll(COMMITS) : new byte[0]);
      for (int at = 0; at + NOTE_BYTES <= bytes.limit(); at += NOTE_BYTES) {
        Stamp stamp = new Stamp(bytes.getLong(at), bytes.getLong(at + Long.BYTES));
        if (bytes.slice(at, NOTE_BYTES).equals(note(written.id(), stamp))) {
          newest = newest.committing(stamp);
        }
      }
    } catch (UncheckedIOException e) {
      LOG.warn("The file \"{}\" on this node's disk cannot be read", COMMITS, e);
    }
    return newest;
  }

  private static ByteBuffer note(long generationId, Stamp stamp) {
    ByteBuffer note =
        ByteBuffer.allocate(NOTE_BYTES).putLong(stamp.generation()).putLong(stamp.epoch());
    CRC32C checksum = new CRC32C();
    checksum.update(note.array(), 0, note.position());
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(generationId).flip());
    return note.putInt((int) checksum.getValue()).flip();
  }
}
