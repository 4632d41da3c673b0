package io.tidemark.storage.segment;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Output;
import io.tidemark.types.Stamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/** Appends a segment to a file, table by table. A block starts with its own position. */
public final class SegmentWriter {
  /** A cold read costs about one block, and each block costs 16 bytes of memory. */
  static final int BLOCK_BYTES = 4096;

  private static final int WRITE_BYTES = 256 << 10;

  private final Disk.File file;
  private final Directory directory;
  private final Output out = new Output();
  private long written;
  private long tableStart;
  private int blockStart;
  private int recordsStart;

  /** See {@link Directory} for the arguments. */
  public SegmentWriter(Disk.File file, int shard, long after, List<Stamp> stamps) {
    this.file = file;
    this.directory = new Directory(shard, after, stamps, new LinkedHashMap<>());
  }

  /**
   * Writes a table's records.
   *
   * @param page adds some records in scan order, and tells whether more may follow. The file is
   *     written only between its calls, so it may hold a lock.
   */
  public void write(TableId table, long liveBytes, Predicate<RecordWriter> page) {
    RecordWriter records = beginTable();
    while (page.test(records)) {
      writeIfFull();
    }
    endTable(table, records, liveBytes);
  }

  RecordWriter beginTable() {
    tableStart = position();
    beginBlock();
    return new RecordWriter(out, directory.after(), directory.stamps(), this::cutIfFull);
  }

  void writeIfFull() {
    if (out.size() >= WRITE_BYTES) {
      endBlock();
      written += out.size();
      out.drainTo(file);
      beginBlock();
    }
  }

  void endTable(TableId table, RecordWriter records, long liveBytes) {
    endBlock();
    directory
        .parts()
        .put(
            table,
            new Directory.Part(
                tableStart,
                position(),
                records.keys,
                records.dataBytes,
                records.pinnedBytes,
                liveBytes));
  }

  public void finish() {
    directory.writeTo(out, position());
    out.drainTo(file);
  }

  private long position() {
    return written + out.size();
  }

  private void cutIfFull() {
    if (out.size() - blockStart >= BLOCK_BYTES) {
      endBlock();
      beginBlock();
    }
  }

  private void beginBlock() {
    blockStart = Frame.BLOCK.begin(out);
    recordsStart = out.number(written + blockStart).size();
  }

  private void endBlock() {
    if (out.size() == recordsStart) {
      out.rewind(blockStart);
    } else {
      Frame.end(out, blockStart);
    }
  }
}
