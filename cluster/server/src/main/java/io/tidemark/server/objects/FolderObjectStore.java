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
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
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
      throw ObjectStoreFailure.loss(root.resolve(name) + " is missing");
    } catch (IOException e) {
      throw failure("read", name, e);
    }
  }

  /** It also deletes the drafts that killed nodes have left. */
  @Override
  public List<Listed> listWithTimes(String folder, String after, int limit) {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      List<String> names = entries.map(file -> file.getFileName().toString()).sorted().toList();
      long abandonedMillis = System.currentTimeMillis() - ABANDONED_AFTER.toMillis();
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
