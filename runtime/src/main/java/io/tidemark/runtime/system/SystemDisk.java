package io.tidemark.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.runtime.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** A folder of the file system. */
public final class SystemDisk implements Disk {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private final Path folder;

  /** Creates the folder if it is missing, and makes its name durable. */
  public SystemDisk(Path folder) {
    this.folder = folder.toAbsolutePath();
    Io.run("create", this.folder, () -> createDurably(this.folder));
  }

  @Override
  public Disk folder(String name) {
    return new SystemDisk(folder.resolve(name));
  }

  @Override
  public List<String> list() {
    return Io.get(
        "list",
        folder,
        () -> {
          try (Stream<Path> entries = Files.list(folder)) {
            return entries
                .filter(Files::isRegularFile)
                .map(entry -> folder.relativize(entry).toString())
                .sorted()
                .toList();
          }
        });
  }

  @Override
  public File create(String name) {
    // Truncating instead would take the bytes from under whoever has the old file open.
    delete(name);
    Path path = folder.resolve(name);
    return Io.get(
        "create",
        path,
        () -> new SystemFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE)));
  }

  @Override
  public File open(String name) {
    Path path = folder.resolve(name);
    return Io.get("open", path, () -> new SystemFile(path, FileChannel.open(path, READ, WRITE)));
  }

  @Override
  public void rename(String from, String to) {
    Path path = folder.resolve(from);
    Io.run(
        "rename", path, () -> Files.move(path, folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    Path path = folder.resolve(name);
    Io.run("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncFolder() {
    Io.run("sync", folder, () -> sync(folder));
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  /**
   * As {@link Files#createDirectories}, but a power cut does not undo it. Only the owner may enter:
   * the data holds rows, hashes and sources' passwords.
   */
  public static void createDurably(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder, OWNER_ONLY);
      sync(parent);
    } else if (Files.isWritable(parent) && Files.isReadable(parent)) {
      // Whoever made it may not have synced, or was killed first.
      sync(parent);
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
