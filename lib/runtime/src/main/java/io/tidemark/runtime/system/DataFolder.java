package io.tidemark.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.net.Creation;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's data folder, locked against other processes and known to be this node's. */
final class DataFolder implements AutoCloseable {
  static final String IDENTITY = "identity";

  /** It is a node's first file. */
  static final String LOCK = "lock";

  /** Closing a second channel to a lock file would release this process's lock on it. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Disk disk;
  private final Path path;
  private final FileChannel lock;
  private volatile Identity identity;

  /** Marks a folder without an identity as this node's, and refuses one that has another. */
  DataFolder(Path folder, Identity owner) {
    disk = new SystemDisk(folder);
    path = Io.get("find", folder, folder::toRealPath);
    if (!HELD.add(path)) {
      throw refusal("is in use by another node");
    }
    lock = Io.get("lock", path, () -> FileChannel.open(path.resolve(LOCK), CREATE, WRITE));
    try {
      if (Io.get("lock", path, () -> lock.tryLock() == null)) {
        throw refusal("is in use by another process");
      }
      identity = claim(owner);
      SystemDisk.hideContents(path);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  Disk disk() {
    return disk;
  }

  /** Returns what the folder says of the cluster's creation. */
  Creation creation() {
    return identity.creation();
  }

  boolean hasEarlierFormat() {
    return identity.format() < Identity.FORMAT;
  }

  /** Writes the identity anew, in the present format. */
  void record(Creation creation) {
    Identity next = identity.with(creation);
    disk.replace(IDENTITY, next.toFile());
    identity = next;
  }

  @Override
  public void close() {
    Io.run("unlock", path, lock::close);
    HELD.remove(path);
  }

  private Identity claim(Identity owner) {
    Identity claimed = owner;
    byte[] found = disk.list().contains(IDENTITY) ? disk.readAll(IDENTITY) : new byte[0];
    if (found.length > 0) {
      Identity stored =
          Identity.parse(found)
              .orElseThrow(() ->
                  refusal(
                      "has an unreadable file \"identity\"; delete that file if the folder belongs to "
                          + owner));
      if (stored.format() > owner.format()) {
        throw refusal(
            "has format "
                + stored.format()
                + ", and this version reads formats up to "
                + owner.format());
      }
      if (!stored.with(owner.creation()).equals(owner)) {
        throw refusal("belongs to " + stored + ", not to " + owner);
      }
      claimed = stored;
    }
    if (!Arrays.equals(found, claimed.toFile())) {
      disk.replace(IDENTITY, claimed.toFile());
    }
    return claimed;
  }

  private IllegalStateException refusal(String reason) {
    return new IllegalStateException("the data folder " + path + " " + reason);
  }
}
