package io.tidemark.storage.segment;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.table.Key;
import org.jspecify.annotations.Nullable;

/** Walks over records that a {@link RecordWriter} wrote. It belongs to one thread. */
public final class RecordReader {
  /** Yields blocks of records, and null at the end. A block is good until the next call. */
  public interface Blocks {
    @Nullable Input next();
  }

  private final Blocks blocks;
  private final long after;
  private Input in = Input.EMPTY;
  private int versionsAt;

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
      in = block;
      data = block.array();
    }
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
    return true;
  }

  boolean endsBlock() {
    return !in.hasMore();
  }

  Key point(Key key) {
    return key.set(data, keyAt, keyLength);
  }

  /** Returns the length of the value that the epoch sees, {@code DELETED}, or {@code OLDER}. */
  int find(long epoch) {
    int end = in.position();
    in.seek(versionsAt);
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
    int end = in.position();
    in.seek(versionsAt);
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
    in.seek(versionsAt);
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
