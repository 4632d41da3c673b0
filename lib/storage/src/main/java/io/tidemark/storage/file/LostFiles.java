package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import java.util.List;
import java.util.Set;

/**
 * The files of a store whose manifest was destroyed or missing. They might be the last of some
 * shard, so they are kept under other names until the cluster has shown that it can do without
 * them.
 */
public final class LostFiles {
  private static final String SUFFIX = ".lost";

  private final Disk folder;
  private List<String> names;
  private long firstCommitted;

  public LostFiles(Disk folder) {
    this.folder = folder;
    this.names = folder.list().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  /** Tells whether there were any files. */
  static boolean setAside(Disk folder) {
    Set<String> taken = Set.copyOf(folder.list());
    boolean any = false;
    for (FileKind kind : FileKind.values()) {
      for (long number : kind.list(folder)) {
        String name = kind.fileName(number) + SUFFIX;
        // Numbers start again after a loss, so an earlier one may have left this name.
        while (taken.contains(name)) {
          name += SUFFIX;
        }
        folder.rename(kind.fileName(number), name);
        any = true;
      }
    }
    folder.syncFolder();
    return any;
  }

  /** Deletes them once epochs commit again, which takes a replica of every shard. */
  public void noteCommitted(long epoch) {
    if (firstCommitted == 0) {
      firstCommitted = epoch;
    } else if (epoch > firstCommitted) {
      names.forEach(folder::delete);
      names = List.of();
    }
  }
}
