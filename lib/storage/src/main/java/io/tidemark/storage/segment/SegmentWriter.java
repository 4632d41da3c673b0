package io.tidemark.storage.segment;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Output;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Writes a segment, table by table. A block starts with its own position in its file. */
public final class SegmentWriter {
  /** Where a segment goes. */
  public interface Target {
    /** Returns a new file. The one before is complete. */
    Disk.File nextFile();

    /** Returns the size past which a file takes no further page of records. */
    long maxFileBytes();
  }

  /** A cold read costs about one block, and each block costs 16 bytes of memory. */
  static final int BLOCK_BYTES = 4096;

  private static final int WRITE_BYTES = 256 << 10;

  /** A new buffer for each checkpoint would be a seventh of a lightly loaded node's garbage. */
  private static final ThreadLocal<Output> BUFFER_OF_THREAD = ThreadLocal.withInitial(Output::new);

  private final Target target;
  private final List<Stamp> served;
  private final Output out;
  private Disk.File file;
  private Directory directory;
  private long written;
  private long tableStart;
  private int blockStart;
  private int recordsStart;

  /** See {@link Directory} for the arguments. */
  public SegmentWriter(Target target, int shard, long after, List<Stamp> stamps) {
    this(target, Directory.empty(shard, after, stamps, false), stamps);
  }

  /** Writes the versions that some epochs see, which need not be those of the directory. */
  SegmentWriter(Target target, Directory directory, List<Stamp> served) {
    this(target, directory, served, new Output());
  }

  private SegmentWriter(Target target, Directory directory, List<Stamp> served, Output out) {
    this.out = out;
    this.target = target;
    this.served = served;
    this.directory = directory;
    file = target.nextFile();
  }

  /** Writes a whole segment in one call, during which this thread writes no other in this way. */
  public static void writeWhole(
      Target target, int shard, long after, List<Stamp> stamps, Consumer<SegmentWriter> tables) {
    Output out = BUFFER_OF_THREAD.get();
    try {
      SegmentWriter writer =
          new SegmentWriter(target, Directory.empty(shard, after, stamps, false), stamps, out);
      tables.accept(writer);
      writer.finish();
    } finally {
      out.clear();
    }
  }

  /**
   * Writes a table's records.
   *
   * @param page adds some records in scan order, and tells whether more may follow. The file is
   *     written only between its calls, so it may hold a lock.
   */
  public void write(TableId table, long liveBytes, Predicate<RecordWriter> page) {
    // Growing by steps would copy as many bytes again.
    out.reserve((int) Math.min(out.size() + liveBytes, WRITE_BYTES) * 5 / 4 - out.size());
    RecordWriter records = beginTable();
    while (page.test(records)) {
      writeIfFull(table, records);
    }
    endTable(table, records, liveBytes);
    // Tables of one page each would otherwise gather until the heap held the whole segment.
    if (isFull()) {
      drain();
    }
  }

  RecordWriter beginTable() {
    beginPart();
    return new RecordWriter(out, directory.after(), served, this::cutIfFull);
  }

  void writeIfFull(TableId table, RecordWriter records) {
    if (position() >= target.maxFileBytes()) {
      endTable(table, records, 0);
      finish();
      file = target.nextFile();
      directory = Directory.empty(directory.shard(), directory.after(), directory.stamps(), true);
      written = 0;
      beginPart();
    } else if (isFull()) {
      endBlock();
      drain();
      beginBlock();
    }
  }

  void endTable(TableId table, RecordWriter records, long liveBytes) {
    endBlock();
    directory.parts().put(table, records.takePart(tableStart, position(), liveBytes));
  }

  public void finish() {
    directory.writeTo(out, position());
    out.drainTo(file);
  }

  private boolean isFull() {
    return out.size() >= WRITE_BYTES;
  }

  private void drain() {
    written += out.size();
    out.drainTo(file);
  }

  private void beginPart() {
    tableStart = position();
    beginBlock();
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
