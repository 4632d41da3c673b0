package io.tidemark.server.objects;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.runtime.system.SystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Objects as the files of a folder. Each is written as a draft, and gets its name by a hard link.
 */
record FolderObjectStore(Path root) implements ObjectStore {
  private static final String DRAFT = ".tidemark-draft";
  private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

  @Override
  public boolean create(String name, byte[] contents) {
    Path file = root.resolve(name);
    Path draft = root.resolve(name + "." + UUID.randomUUID() + DRAFT);
    try {
      SystemDisk folder = new SystemDisk(requireNonNull(file.getParent()));
      try (FileChannel out = SystemDisk.createFile(draft)) {
        Channels.newOutputStream(out).write(contents);
        out.force(true);
        Files.createLink(file, draft);
      } catch (FileAlreadyExistsException _) {
        return false;
      } finally {
        Files.deleteIfExists(draft);
      }
      folder.syncFolder();
      return true;
    } catch (IOException | UncheckedIOException e) {
      throw failure("write", name, e);
    }
  }

  @Override
  public byte[] read(String name) {
    return read(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] read(String name, int offset, int length) {
    return read(name, _ -> offset, length);
  }

  @Override
  public byte[] readEnd(String name, int length) {
    return read(name, size -> Math.max(0, size - length), length);
  }

  private byte[] read(String name, LongUnaryOperator offsetBySize, int length) {
    try (FileChannel in = FileChannel.open(root.resolve(name))) {
      long offset = offsetBySize.applyAsLong(in.size());
      byte[] bytes = new byte[Math.clamp(in.size() - offset, 0, length)];
      ByteStreams.readFully(Channels.newInputStream(in.position(offset)), bytes);
      return bytes;
    } catch (NoSuchFileException _) {
      throw missing(name);
    } catch (IOException e) {
      throw failure("read", name, e);
    }
  }

  /** A file has gone only if its folder has anything at all, which a bare mount point has not. */
  private ObjectStoreFailure missing(String name) {
    String message = root.resolve(name) + " is missing";
    try (Stream<Path> entries = Files.list(root)) {
      return entries.findAny().isPresent()
          ? ObjectStoreFailure.gone(message)
          : ObjectStoreFailure.vacant(
              "%s, and %s is empty, as if it were not mounted".formatted(message, root));
    } catch (NoSuchFileException _) {
      return ObjectStoreFailure.vacant(root + " is missing, as if it were not mounted");
    } catch (IOException | UncheckedIOException e) {
      return failure("list", "", e);
    }
  }

  @Override
  public byte[] read(Version object, long offset, int length) {
    Path file = root.resolve(object.name());
    byte[] bytes = read(object.name(), _ -> offset, length);
    try {
      // A write that the read has met shows by now.
      Version now = versionOf(file, Files.readAttributes(file, BasicFileAttributes.class));
      if (now.bytes() != object.bytes()) {
        throw ObjectStoreFailure.changed("" + file, "size is " + now.bytes(), "" + object.bytes());
      } else if (!now.equals(object)) {
        throw ObjectStoreFailure.changed(
            "" + file, "time of modification is " + now.version(), object.version());
      }
      return bytes;
    } catch (IOException e) {
      throw failure("read", object.name(), e);
    }
  }

  @Override
  public void walk(String name, Consumer<Version> visitor) {
    walk(name, visitor, _ -> {});
  }

  @Override
  public void walk(String name, Consumer<Version> visitor, Consumer<String> folders) {
    try {
      var _ =
          Files.walkFileTree(
              root.resolve(name),
              Set.of(FileVisitOption.FOLLOW_LINKS),
              Integer.MAX_VALUE,
              new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes unused) {
                  folders.accept(root.relativize(folder) + "/");
                  return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                  // Opening a pipe would block for ever. A broken link is a missing file.
                  if (!attributes.isOther()) {
                    visitor.accept(versionOf(file, attributes));
                  }
                  return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException e)
                    throws IOException {
                  return e instanceof NoSuchFileException
                      ? FileVisitResult.CONTINUE
                      : super.visitFileFailed(file, e);
                }
              });
    } catch (IOException e) {
      throw failure("list", name, e);
    }
    if (!Files.exists(root.resolve(name))) {
      throw missing(name);
    }
  }

  /** Many programs that copy a file with its time drop the nanoseconds. */
  private Version versionOf(Path file, BasicFileAttributes attributes) {
    return new Version(
        root.relativize(file).toString(),
        attributes.size(),
        attributes.lastModifiedTime().toInstant().truncatedTo(ChronoUnit.MILLIS).toString());
  }

  /** It also deletes the drafts that killed nodes have left, by the times of the folder itself. */
  @Override
  public List<Listed> listWithTimes(String folder, String after, int limit) {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      List<String> names = entries.map(file -> file.getFileName().toString()).sorted().toList();
      long abandonedMillis =
          root.resolve(folder).toFile().lastModified() - ABANDONED_AFTER.toMillis();
      names.stream()
          .filter(name -> name.endsWith(DRAFT))
          .map(name -> folder + "/" + name)
          .filter(draft -> root.resolve(draft).toFile().lastModified() < abandonedMillis)
          .forEach(this::delete);
      return names.stream()
          .filter(name -> !name.endsWith(DRAFT) && name.compareTo(after) > 0)
          .limit(limit)
          .map(name -> new Listed(name, root.resolve(folder, name).toFile().lastModified()))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException e) {
      throw failure("list", folder, e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(root.resolve(name));
    } catch (IOException e) {
      throw failure("delete", name, e);
    }
  }

  private ObjectStoreFailure failure(String verb, String name, Exception cause) {
    return new ObjectStoreFailure(
        "cannot %s %s: %s".formatted(verb, root.resolve(name), cause), false);
  }
}
