package io.tidemark.storage.segment;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.table.Key;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Walks over records that a {@link RecordWriter} wrote. It belongs to one thread. */
public final class RecordReader {
  /** Yields blocks of records, and null at the end. A block is good until the next call. */
  public interface Blocks {
    @Nullable Input next();

    /** Lets go of the last block if it can be read again, and returns the way to do that. */
    default @Nullable Supplier<Input> release() {
      return null;
    }
  }

  /**
   * A merge has a reader for each segment, and each may have a version of one long value. So in a
   * longer block the last record's versions are read only when they are needed.
   */
  private static final int LONG_BLOCK_BYTES = 2 << 20;

  private final Blocks blocks;
  private final long after;
  private Input in = Input.EMPTY;
  private int versionsAt;

  /** Reads the whole block, while {@link #in} has it only up to its last key. */
  private @Nullable Supplier<Input> wholeBlock;

  private int lastRecordAt;

  byte[] data = in.array();
  int keyAt;
  int keyLength;

  /** Where the value lies that {@link #find} found. */
  int valueAt;

  /** Reads records that hold what has changed after an epoch. */
  public RecordReader(Blocks blocks, long after) {
    this.blocks = blocks;
    this.after = after;
  }

  boolean next() {
    while (!in.hasMore()) {
      Input block = blocks.next();
      if (block == null) {
        return false;
      }
      open(block);
      if (data.length > LONG_BLOCK_BYTES) {
        keepUpToLastKey();
      }
    }
    readRecord();
    return true;
  }

  private void open(Input block) {
    in = block;
    data = block.array();
    wholeBlock = null;
  }

  private void keepUpToLastKey() {
    Supplier<Input> again = blocks.release();
    int start = in.position();
    if (again == null || !in.hasMore()) {
      return;
    }
    while (in.hasMore()) {
      lastRecordAt = in.position() - start;
      readRecord();
    }
    Output head = new Output();
    head.reserve(versionsAt - start);
    System.arraycopy(data, start, head.array(), 0, versionsAt - start);
    head.rewind(versionsAt - start);
    open(head.number(RecordWriter.OLDER).read());
    wholeBlock = again;
  }

  /** Goes to the record's versions, and returns where they end. */
  private int seekVersions() {
    if (wholeBlock != null && endsBlock()) {
      open(wholeBlock.get());
      in.seek(in.position() + lastRecordAt);
      readRecord();
    }
    int end = in.position();
    in.seek(versionsAt);
    return end;
  }

  private void readRecord() {
    keyLength = in.smallNumber();
    keyAt = in.position();
    versionsAt = keyAt + keyLength;
    in.seek(versionsAt);
    int length = in.smallNumber();
    for (; length == RecordWriter.DATED; length = in.smallNumber()) {
      in.number();
      skipValue(in.smallNumber());
    }
    skipValue(length);
  }

  boolean endsBlock() {
    return !in.hasMore();
  }

  Key point(Key key) {
    return key.set(data, keyAt, keyLength);
  }

  /** Returns the length of the value that the epoch sees, {@code DELETED}, or {@code OLDER}. */
  int find(long epoch) {
    int end = seekVersions();
    int length = in.smallNumber();
    while (length == RecordWriter.DATED) {
      boolean isSeen = in.number() <= epoch;
      length = in.smallNumber();
      if (!isSeen) {
        skipValue(length);
        length = in.smallNumber();
      }
    }
    valueAt = in.position();
    in.seek(end);
    return length;
  }

  /** Returns the first epoch for which the record has a version. */
  long firstEpoch() {
    int end = seekVersions();
    long first = Long.MAX_VALUE;
    int length = in.smallNumber();
    for (; length == RecordWriter.DATED; length = in.smallNumber()) {
      first = in.number();
      skipValue(in.smallNumber());
    }
    in.seek(end);
    return length == RecordWriter.OLDER ? first : after + 1;
  }

  void copyVersionsTo(RecordWriter writer) {
    seekVersions();
    int length = in.smallNumber();
    for (; length == RecordWriter.DATED; length = in.smallNumber()) {
      copyVersion(in.number(), in.smallNumber(), writer);
    }
    if (length != RecordWriter.OLDER) {
      copyVersion(after + 1, length, writer);
    }
  }

  private void copyVersion(long since, int length, RecordWriter writer) {
    writer.add(since, data, in.position(), length);
    skipValue(length);
  }

  private void skipValue(int length) {
    in.seek(in.position() + Math.max(0, length));
  }
}
