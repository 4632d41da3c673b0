package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.ForwardingFile;
import io.tidemark.storage.NoRoom;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.Manifest;
import io.tidemark.storage.segment.SegmentWriter;
import io.tidemark.storage.shard.DiskRoom;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of a segment that is being written. They throw {@link NoRoom} before they take the
 * space that commits need, since their size was only estimated, and others write to the disk
 * meanwhile.
 */
final class NewSegment implements SegmentWriter.Target, AutoCloseable {
  /** The disk keeps room to rewrite one file, and a store keeps all its files open. */
  private static final int FILES_PER_DISK = 64;

  private static final long MIN_FILE_BYTES = 64 << 10;

  private final Disk folder;
  private final Manifest manifest;
  private final long maxFileBytes;
  private final DiskRoom room;
  private final long replacedBytes;
  private final List<Long> ids = new ArrayList<>();
  private Disk.@Nullable File open;
  private long writtenBytes;

  /**
   * Creates no file yet.
   *
   * @param replacedBytes the size of the files that may go once it is durable
   */
  NewSegment(Disk folder, Manifest manifest, long maxFileBytes, DiskRoom room, long replacedBytes) {
    this.folder = folder;
    this.manifest = manifest;
    this.maxFileBytes = maxFileBytes;
    this.room = room;
    this.replacedBytes = replacedBytes;
  }

  /** Returns how large files get, where a store can use so much of a disk. */
  static long maxFileBytes(long diskBytes) {
    return Math.max(MIN_FILE_BYTES, diskBytes / FILES_PER_DISK);
  }

  @Override
  public long maxFileBytes() {
    return maxFileBytes;
  }

  @Override
  public Disk.File nextFile() {
    close();
    ids.add(manifest.newId());
    Disk.File file = folder.create(FileKind.SEGMENT.fileName(ids.getLast()));
    open = file;
    return new ForwardingFile() {
      @Override
      public Disk.File file() {
        return file;
      }

      @Override
      public void append(ByteBuffer bytes) {
        if (!room.fits(bytes.remaining(), replacedBytes - writtenBytes)) {
          throw new NoRoom("the disk has no room for a segment");
        }
        writtenBytes += bytes.remaining();
        file.append(bytes);
      }
    };
  }

  List<Long> ids() {
    return List.copyOf(ids);
  }

  long writtenBytes() {
    return writtenBytes;
  }

  void delete() {
    ids.forEach(id -> folder.delete(FileKind.SEGMENT.fileName(id)));
  }

  @Override
  public void close() {
    if (open != null) {
      open.close();
      open = null;
    }
  }
}
