package io.tidemark.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Real files under one folder, and what of them is sure to outlast a power cut by {@code fsync(2)}:
 * a file's bytes once the file is synced, and a name once its folder is.
 */
public final class PowerCutFiles implements WatchedFiles.Watcher {
  private final Path realRoot;
  private final WatchedFiles files = new WatchedFiles(this);
  private final Map<Path, Object> syncedNames = new HashMap<>();
  private final Map<Object, Long> syncedSizes = new HashMap<>();
  private final Map<String, List<String>> safeWhenNamed = new HashMap<>();

  /** Takes an empty folder that is durable itself. */
  public PowerCutFiles(Path realRoot) {
    this.realRoot = realRoot;
  }

  /** Returns a path under the root, whose syncs are followed. */
  public Path path(String name) {
    return files.watch(realRoot.resolve(name));
  }

  /** Returns the files and folders that would be there, and whole, after a power cut now. */
  public List<String> safe() throws IOException {
    return names(true);
  }

  /** Returns those that might be missing or cut short. */
  public List<String> atRisk() throws IOException {
    return names(false);
  }

  /** Returns what was safe just before a file got its name, which a disk may save at any time. */
  public List<String> safeBeforeNaming(String name) {
    return safeWhenNamed.get(name);
  }

  @Override
  public void naming(Path file) throws IOException {
    safeWhenNamed.put(realRoot.relativize(file).toString(), safe());
  }

  @Override
  public void synced(Path path) throws IOException {
    if (!path.startsWith(realRoot)) {
      // The folders above it are durable, and other programs' files come and go in them.
      return;
    }
    if (!Files.isDirectory(path)) {
      syncedSizes.put(inode(path), Files.size(path));
      return;
    }
    syncedNames.keySet().removeIf(name -> path.equals(name.getParent()));
    try (Stream<Path> entries = Files.list(path)) {
      for (Path entry : entries.toList()) {
        syncedNames.put(entry, inode(entry));
      }
    }
  }

  private List<String> names(boolean safe) throws IOException {
    Stream.Builder<String> names = Stream.builder();
    try (Stream<Path> all = Files.walk(realRoot)) {
      for (Path path : all.skip(1).toList()) {
        if (isSafe(path) == safe) {
          names.add(realRoot.relativize(path).toString());
        }
      }
    }
    return names.build().toList();
  }

  private boolean isSafe(Path path) throws IOException {
    return path.equals(realRoot)
        || (inode(path).equals(syncedNames.get(path))
            && (Files.isDirectory(path)
                || syncedSizes.getOrDefault(inode(path), 0L) == Files.size(path))
            && isSafe(path.getParent()));
  }

  private static Object inode(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
