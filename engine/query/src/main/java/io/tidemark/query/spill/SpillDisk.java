package io.tidemark.query.spill;

import io.tidemark.runtime.Disk;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Makes the temporary files of a node's queries, and keeps them within a quota. Thread-safe. */
public final class SpillDisk {
  private static final String NAME = "spill";

  /** The rest of the free space is for the store, whose sources stop if it runs short. */
  private static final int QUOTAS_IN_FREE_SPACE = 3;

  private final Disk disk;
  private long reservedBytes;

  public SpillDisk(Disk disk) {
    this.disk = disk;
    if (disk.list().contains(NAME)) {
      disk.delete(NAME);
    }
  }

  /** Returns a file without a name, which is gone once it is closed or the process ends. */
  synchronized Disk.File newFile() {
    Disk.File file = disk.create(NAME);
    disk.delete(NAME);
    return file;
  }

  /** Takes some of the quota, or throws {@link SqlException}. */
  synchronized void reserve(long bytes) {
    long quota = (reservedBytes + disk.freeBytes() - disk.reservedBytes()) / QUOTAS_IN_FREE_SPACE;
    if (reservedBytes + bytes > quota) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          ("the temporary files of this node's queries would take more than %d MB, which is a third of its"
                  + " free disk space")
              .formatted(Math.max(0, quota) >> 20));
    }
    reservedBytes += bytes;
  }

  synchronized void release(long bytes) {
    reservedBytes -= bytes;
  }

  /** Returns how much of the quota is taken. */
  public synchronized long usedBytes() {
    return reservedBytes;
  }
}
