package io.tidemark.fakes;

import io.tidemark.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One process's access to a folder of a {@link SimulatedDisk}, under that disk's lock. */
final class FolderHandle implements Disk {
  private final SimulatedDisk disk;
  private final String path;
  private final BooleanSupplier usable;

  FolderHandle(SimulatedDisk disk, String path, BooleanSupplier usable) {
    this.disk = disk;
    this.path = path;
    this.usable = usable;
  }

  @Override
  public Disk folder(String name) {
    return new FolderHandle(disk, path + name + "/", usable);
  }

  @Override
  public List<String> list() {
    return look(() -> List.copyOf(stored().files().keySet()));
  }

  @Override
  public File create(String name) {
    var file = new StoredFile(new byte[0]);
    change(() -> stored().put(name, file));
    return new FileHandle(name, file);
  }

  @Override
  public File open(String name) {
    return look(() -> new FileHandle(name, find(name)));
  }

  @Override
  public void rename(String from, String to) {
    change(() -> stored().rename(from, to, find(from)));
  }

  @Override
  public void delete(String name) {
    change(() -> stored().delete(name));
  }

  @Override
  public void syncFolder() {
    change(() -> {
      if (disk.syncsFail()) {
        throw failure("cannot sync " + path + ": Input/output error");
      }
      stored().sync();
    });
  }

  @Override
  public long freeBytes() {
    return look(disk::freeBytes);
  }

  private StoredFolder stored() {
    return disk.folder(path);
  }

  private StoredFile find(String name) {
    StoredFile file = stored().files().get(name);
    if (file == null) {
      throw new UncheckedIOException(new NoSuchFileException(path + name));
    }
    return file;
  }

  private <T> T look(Supplier<T> query) {
    synchronized (disk) {
      checkUsable();
      return query.get();
    }
  }

  private void change(Runnable action) {
    synchronized (disk) {
      checkUsable();
      disk.countChange();
      checkUsable();
      action.run();
    }
  }

  private void checkUsable() {
    if (!usable.getAsBoolean()) {
      throw failure("the process or the disk that opened /" + path + " is gone");
    }
  }

  private static UncheckedIOException failure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class FileHandle implements File {
    private final String name;
    private final StoredFile file;
    private volatile boolean closed;

    FileHandle(String name, StoredFile file) {
      this.name = path + name;
      this.file = file;
    }

    @Override
    public long size() {
      return look(() -> opened().size());
    }

    @Override
    public void append(ByteBuffer bytes) {
      change(() -> {
        opened().append(bytes, (int) Math.min(bytes.remaining(), disk.freeBytes()));
        if (bytes.hasRemaining()) {
          throw failure("cannot write " + name + ": No space left on device");
        }
      });
    }

    @Override
    public void read(long position, ByteBuffer into) {
      synchronized (disk) {
        long end = position + into.remaining();
        if (end > size()) {
          throw new UncheckedIOException(new EOFException(name + " ends before byte " + end));
        }
        file.read((int) position, into);
      }
    }

    @Override
    public void truncate(long size) {
      change(() -> opened().truncate(size));
    }

    @Override
    public void sync() {
      change(() -> {
        if (disk.syncsFail()) {
          opened().failSync();
          throw failure("cannot sync " + name + ": Input/output error");
        }
        opened().sync();
      });
    }

    @Override
    public void close() {
      closed = true;
    }

    private StoredFile opened() {
      if (closed) {
        throw failure(name + " is closed");
      }
      return file;
    }
  }
}
