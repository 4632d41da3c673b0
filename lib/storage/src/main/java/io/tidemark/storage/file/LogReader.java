package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log as it was when this was opened, even if its files are deleted later. */
public final class LogReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  private final NavigableMap<Long, FrameFile> files = new TreeMap<>();

  /** Only this one keeps a window, since a log can have hundreds of files. */
  private @Nullable FrameFile current;

  LogReader(Disk folder, List<Long> fileStarts) {
    for (long start : fileStarts) {
      files.put(start, new FrameFile(folder, FileKind.LOG.fileName(start)));
    }
  }

  /**
   * Returns a replica's delta from a position, or null if it is deleted, damaged or not that delta.
   */
  public LogRecord.@Nullable Append find(long position, long replica, Stamp stamp) {
    Map.Entry<Long, FrameFile> file = files.floorEntry(position);
    if (file == null) {
      return null;
    }
    try {
      for (LogRecord record :
          EmptyDeltas.recordsIn(turnTo(file.getValue()).readAt(position - file.getKey()))) {
        if (record instanceof LogRecord.Append append
            && append.replica() == replica
            && append.stamp().equals(stamp)) {
          return append;
        }
      }
      return null;
    } catch (StorageFailure _) {
      return null;
    }
  }

  /** Hands over all records with their positions. Damage ends a file, but not the log. */
  public void forEach(ObjLongConsumer<LogRecord> action) {
    files.forEach((start, file) -> {
      while (turnTo(file).hasNext()) {
        long position = start + file.position();
        List<LogRecord> records;
        try {
          records = EmptyDeltas.recordsIn(file.next());
        } catch (StorageFailure e) {
          LOG.info(
              "Skipping the rest of {}, as after a crash: {}",
              FileKind.LOG.fileName(start),
              e.getMessage());
          return;
        }
        records.forEach(record -> action.accept(record, position));
      }
    });
  }

  private FrameFile turnTo(FrameFile file) {
    if (current != null && !current.equals(file)) {
      current.rest();
    }
    current = file;
    return file;
  }

  @Override
  public void close() {
    files.values().forEach(FrameFile::close);
  }
}
