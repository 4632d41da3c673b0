package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import java.util.List;

/**
 * The files of a store whose manifest was destroyed. They might be the last of some shard, so they
 * are kept under other names until the cluster has shown that it can do without them.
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

  static void setAside(Disk folder) {
    for (FileKind kind : FileKind.values()) {
      for (long number : kind.list(folder)) {
        folder.rename(kind.fileName(number), kind.fileName(number) + SUFFIX);
      }
    }
    folder.syncFolder();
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
