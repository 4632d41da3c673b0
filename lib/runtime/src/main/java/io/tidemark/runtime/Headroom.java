package io.tidemark.runtime;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * A file that holds free space against other programs. It shrinks whenever one of the node's own
 * writes finds the disk full, so the node counts it as free. Safe from any thread.
 */
final class Headroom {
  private static final String NAME = "headroom";
  private static final int STEPS_PER_RESERVE = 8;

  private final Disk folder;
  private final long stepBytes;
  private final Map<String, Long> claims = new HashMap<>();
  private volatile long bytes;

  Headroom(Disk folder, long reserveBytes) {
    this.folder = folder;
    stepBytes = Math.max(1, reserveBytes / STEPS_PER_RESERVE);
    // In a copy of the folder it may be sparse.
    folder.delete(NAME);
  }

  long bytes() {
    return bytes;
  }

  /** Sets one owner's claim, and takes as much of all claims as leaves so many bytes free. */
  synchronized void claim(String owner, long claimedBytes, long leftBytes) {
    claims.put(owner, claimedBytes);
    long steps = Math.ceilDiv(claims.values().stream().mapToLong(each -> each).sum(), stepBytes);
    long wanted = steps * stepBytes;
    if (wanted < bytes - bytes / 4) {
      resize(wanted);
    } else if (wanted > bytes) {
      long possible = Math.min(wanted, bytes + folder.freeBytes() - leftBytes - stepBytes);
      if (possible > bytes) {
        resize(possible);
      }
    }
  }

  /** Frees a step if the disk is full. Tells whether it has shrunk since it had some size. */
  synchronized boolean giveWay(long earlierBytes) {
    long before = bytes;
    if (before > 0 && folder.freeBytes() < stepBytes) {
      resize(Math.max(0, before - stepBytes));
    }
    return bytes < Math.max(before, earlierBytes);
  }

  /** Frees all, until the next claim. Tells whether there was any. */
  synchronized boolean giveUp() {
    if (bytes == 0) {
      return false;
    }
    delete();
    return true;
  }

  private void resize(long size) {
    try (Disk.File file = bytes == 0 ? folder.create(NAME) : folder.open(NAME)) {
      if (size > bytes) {
        grow(file, size);
      } else {
        file.truncate(size);
      }
      bytes = file.size();
    } catch (UncheckedIOException _) {
      delete();
    }
  }

  private static void grow(Disk.File file, long size) {
    try {
      file.allocate(size);
    } catch (UncheckedIOException _) {
      // Another program was quicker. What the file has is needed all the more.
    }
  }

  private void delete() {
    bytes = 0;
    folder.delete(NAME);
    // Some file systems give the blocks back only once the deletion is durable.
    folder.syncFolder();
  }
}
