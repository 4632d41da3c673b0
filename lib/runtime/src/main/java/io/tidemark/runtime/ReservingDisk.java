package io.tidemark.runtime;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk with a file of ballast, which it deletes when a write finds the disk full. Freeing space
 * takes a commit, such as that of a DROP, and a commit takes space. Safe from any thread.
 */
public final class ReservingDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(ReservingDisk.class);
  private static final String BALLAST = "reserve";
  private static final int SMALL_WRITES_PER_BALLAST = 64;
  private static final int MAX_SMALL_WRITE_BYTES = 64 << 10;

  private final Disk disk;
  private final Ballast ballast;

  /** Keeps this many bytes in the disk's top folder, from when there is room for them twice. */
  public ReservingDisk(Disk disk, long bytes) {
    this(disk, new Ballast(disk, bytes));
  }

  private ReservingDisk(Disk disk, Ballast ballast) {
    this.disk = disk;
    this.ballast = ballast;
  }

  @Override
  public Disk folder(String name) {
    return new ReservingDisk(ballast.get(() -> disk.folder(name)), ballast);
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
    return disk.freeBytes();
  }

  @Override
  public long reservedBytes() {
    return ballast.isHeld ? ballast.bytes : 2 * ballast.bytes;
  }

  @Override
  public boolean admitsCommits(long bytes) {
    return bytes <= Math.min(ballast.bytes / SMALL_WRITES_PER_BALLAST, MAX_SMALL_WRITE_BYTES)
        || bytes + ballast.bytes / 2 <= (ballast.isHeld ? ballast.bytes : 0) + disk.freeBytes();
  }

  @Override
  public boolean isReserveLow() {
    return !ballast.isHeld && disk.freeBytes() < ballast.bytes - ballast.bytes / 4;
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private static final class Ballast {
    private final Disk folder;
    private final long bytes;
    private volatile boolean isHeld;

    Ballast(Disk folder, long bytes) {
      this.folder = folder;
      this.bytes = bytes;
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

    void run(Runnable write) {
      var _ =
          get(() -> {
            write.run();
            return true;
          });
    }

    /** Runs a write, and once more if the ballast can make room for it. */
    <T> T get(Supplier<T> write) {
      boolean wasHeld = isHeld;
      try {
        return write.get();
      } catch (UncheckedIOException e) {
        if (!wasHeld || !release()) {
          throw e;
        }
        return write.get();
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
      // Zeros would take no room on a file system that compresses.
      byte[] noise = new byte[(int) Math.min(bytes, 1 << 20)];
      new SplittableRandom(bytes).nextBytes(noise);
      try (File file = folder.create(BALLAST)) {
        for (long left = bytes; left > 0; left -= noise.length) {
          file.append(ByteBuffer.wrap(noise, 0, (int) Math.min(left, noise.length)));
        }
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
  }
}
