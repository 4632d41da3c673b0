package io.tidemark.server.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.runtime.system.SystemDisk;
import io.tidemark.server.CommandFailure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * Marks a data folder while a restore fills it. If that is killed or fails, no node starts from the
 * folder, and the next restore empties it.
 */
public final class UnfinishedRestore {
  private static final String MARK = "restoring";

  private final Path folder;

  /** It is locked for as long as the restore runs. */
  private final FileChannel mark;

  /** Marks a folder that is empty. */
  public UnfinishedRestore(Path folder) throws IOException {
    this.folder = folder;
    SystemDisk disk = new SystemDisk(folder);
    mark = SystemDisk.createFile(folder.resolve(MARK));
    mark.lock();
    disk.syncFolder();
  }

  public void finish() throws IOException {
    Files.delete(folder.resolve(MARK));
    new SystemDisk(folder).syncFolder();
    mark.close();
  }

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(MARK));
  }

  /** Empties a folder if it has the mark, which goes last. */
  public static void discard(Path folder) throws IOException {
    if (!isIn(folder)) {
      return;
    }
    try (FileChannel found = FileChannel.open(folder.resolve(MARK), StandardOpenOption.WRITE);
        Stream<Path> entries = Files.list(folder)) {
      if (found.tryLock() == null) {
        throw new CommandFailure("another restore is filling " + folder);
      }
      for (Path entry : entries.toList()) {
        if (!entry.endsWith(MARK) && !entry.endsWith("lost+found")) {
          MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      new SystemDisk(folder).syncFolder();
      Files.delete(folder.resolve(MARK));
    }
  }
}
