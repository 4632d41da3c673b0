package io.tidemark.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.runtime.Disk;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder of the file system. */
public final class SystemDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(SystemDisk.class);
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  private static final FileAttribute<?> OWNER_ONLY_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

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
    return Io.get("create", path, () -> new SystemFile(path, createFile(path)));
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

  /** Creates a file that only its owner may read, whatever its folder allows. */
  public static FileChannel createFile(Path file) throws IOException {
    return FileChannel.open(file, Set.of(CREATE_NEW, READ, WRITE), OWNER_ONLY_FILE);
  }

  /**
   * Takes from other users all rights to the files and folders in a folder. The folder itself may
   * be a mount point that belongs to someone else.
   */
  public static void hideContents(Path folder) {
    Io.run(
        "protect",
        folder,
        () -> {
          try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
              hide(entry);
            }
          }
        });
  }

  private static void hide(Path entry) throws IOException {
    try {
      Set<PosixFilePermission> rights = Files.getPosixFilePermissions(entry);
      if (rights.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        Files.setPosixFilePermissions(entry, rights);
      }
    } catch (FileSystemException e) {
      LOG.warn("Other users may be able to read {}: {}", entry, e.toString());
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }
}
