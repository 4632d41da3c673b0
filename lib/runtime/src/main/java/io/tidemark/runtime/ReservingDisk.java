package io.tidemark.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk with a file of ballast, which it deletes when a write finds the disk full. Freeing space
 * takes a commit, such as that of a DROP, and a commit takes space. Its {@link Headroom} gives way
 * first. Safe from any thread.
 */
public final class ReservingDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(ReservingDisk.class);
  private static final String BALLAST = "reserve";
  private static final int SMALL_WRITES_PER_BALLAST = 64;
  private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

  private final Disk disk;
  private final String path;
  private final Ballast ballast;

  /** Keeps this many bytes in the disk's top folder, from when there is room for them twice. */
  public ReservingDisk(Disk disk, long bytes) {
    this(disk, "", new Ballast(disk, bytes));
  }

  private ReservingDisk(Disk disk, String path, Ballast ballast) {
    this.path = path;
    this.disk = disk;
    this.ballast = ballast;
  }

  @Override
  public Disk folder(String name) {
    return new ReservingDisk(ballast.get(() -> disk.folder(name)), path + name + "/", ballast);
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public File create(String name) {
    return new ReservingFile(ballast.get(() -> disk.create(name)), ballast);
  }

  @Override
  public File open(String name) {
    return new ReservingFile(disk.open(name), ballast);
  }

  @Override
  public void rename(String from, String to) {
    ballast.run(() -> disk.rename(from, to));
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
    ballast.restore();
  }

  @Override
  public void syncFolder() {
    disk.syncFolder();
  }

  @Override
  public long freeBytes() {
    ballast.restore();
    return ballast.freeBytes();
  }

  /** The reserve comes first, if it has to be written again. */
  @Override
  public void claimHeadroom(long bytes) {
    ballast.headroom.claim(path, bytes, ballast.isHeld ? 0 : reservedBytes());
  }

  @Override
  public long reservedBytes() {
    return ballast.isHeld ? ballast.bytes : 2 * ballast.bytes;
  }

  @Override
  public boolean admitsCommits(long bytes) {
    return bytes <= Math.min(ballast.bytes / SMALL_WRITES_PER_BALLAST, MAX_SMALL_WRITE_BYTES)
        || bytes + ballast.bytes / 2 <= (ballast.isHeld ? ballast.bytes : 0) + ballast.freeBytes();
  }

  @Override
  public boolean isReserveLow() {
    return !ballast.isHeld && ballast.freeBytes() < ballast.bytes - ballast.bytes / 4;
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private static final class Ballast {
    private final Disk folder;
    private final long bytes;
    private final Headroom headroom;
    private volatile boolean isHeld;

    Ballast(Disk folder, long bytes) {
      this.folder = folder;
      this.bytes = bytes;
      headroom = new Headroom(folder, bytes);
      if (folder.list().contains(BALLAST)) {
        try (File file = folder.open(BALLAST)) {
          isHeld = file.size() == bytes;
        }
      }
      if (!isHeld) {
        folder.delete(BALLAST);
        restore();
      }
    }

    long freeBytes() {
      return Math.min(folder.freeBytes(), Long.MAX_VALUE / 2) + headroom.bytes();
    }

    void run(Runnable write) {
      var _ =
          get(() -> {
            write.run();
            return true;
          });
    }

    /** Runs a write, and again for as long as the headroom or the ballast makes room for it. */
    <T> T get(Supplier<T> write) {
      while (true) {
        boolean wasHeld = isHeld;
        long headroomBytes = headroom.bytes();
        try {
          return write.get();
        } catch (UncheckedIOException e) {
          if (!headroom.giveWay(headroomBytes) && !headroom.giveUp()) {
            if (!wasHeld || !release()) {
              throw e;
            }
            return write.get();
          }
        }
      }
    }

    private synchronized boolean release() {
      if (isHeld && folder.freeBytes() < bytes) {
        LOG.warn("The disk of {} is full, so its reserve of {} bytes is used", folder, bytes);
        folder.delete(BALLAST);
        // Some file systems give the blocks back only once the deletion is durable.
        folder.syncFolder();
        isHeld = false;
      }
      return !isHeld;
    }

    void restore() {
      if (!isHeld) {
        writeIfThereIsRoom();
      }
    }

    private synchronized void writeIfThereIsRoom() {
      if (isHeld || folder.freeBytes() < 2 * bytes) {
        return;
      }
      try (File file = folder.create(BALLAST)) {
        file.allocate(bytes);
        isHeld = true;
      } catch (UncheckedIOException _) {
        folder.delete(BALLAST);
      }
    }
  }

  private record ReservingFile(File file, Ballast ballast) implements ForwardingFile {
    /** A failed append has consumed what it wrote, so the second try goes on from there. */
    @Override
    public void append(ByteBuffer bytes) {
      ballast.run(() -> file.append(bytes));
    }

    /** Some file systems find out only now that they are full. A sync cannot be tried again. */
    @Override
    public void sync() {
      try {
        file.sync();
      } catch (UncheckedIOException e) {
        var _ = ballast.headroom.giveUp();
        throw e;
      }
    }
  }
}
