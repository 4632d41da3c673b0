package io.tidemark.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.runtime.Disk;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's data folder, locked against other processes and known to be this node's. */
final class DataFolder implements AutoCloseable {
  private static final String IDENTITY = "identity";

  /** Closing a second channel to a lock file would release this process's lock on it. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Disk disk;
  private final Path path;
  private final FileChannel lock;

  /** Marks a folder without an identity as this node's, and refuses one that has another. */
  DataFolder(Path folder, Identity owner) {
    disk = new SystemDisk(folder);
    path = Io.get("find", folder, folder::toRealPath);
    if (!HELD.add(path)) {
      throw refusal("is in use by another node");
    }
    lock = Io.get("lock", path, () -> FileChannel.open(path.resolve("lock"), CREATE, WRITE));
    try {
      if (Io.get("lock", path, () -> lock.tryLock() == null)) {
        throw refusal("is in use by another process");
      }
      claim(owner);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  Disk disk() {
    return disk;
  }

  @Override
  public void close() {
    Io.run("unlock", path, lock::close);
    HELD.remove(path);
  }

  private void claim(Identity owner) {
    byte[] found = disk.list().contains(IDENTITY) ? disk.readAll(IDENTITY) : new byte[0];
    if (found.length > 0) {
      Identity identity =
          Identity.parse(found)
              .orElseThrow(() ->
                  refusal(
                      "has an unreadable file \"identity\"; delete that file if the folder belongs to "
                          + owner));
      if (identity.format() != owner.format()) {
        throw refusal(
            "has format "
                + identity.format()
                + ", and this version reads only format "
                + owner.format());
      }
      if (!identity.equals(owner)) {
        throw refusal("belongs to " + identity + ", not to " + owner);
      }
    }
    if (!Arrays.equals(found, owner.toFile())) {
      disk.replace(IDENTITY, owner.toFile());
    }
  }

  private IllegalStateException refusal(String reason) {
    return new IllegalStateException("the data folder " + path + " " + reason);
  }
}
