package io.tidemark.storage.segment;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowPage;
import io.tidemark.types.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Writes records: keys, each with those of its versions that certain epochs see, newest first.
 *
 * <pre>
 * record:  key | (DATED | first epoch that sees it | version)... | version, or OLDER
 * version: value length, or -1 if deleted | value
 * </pre>
 *
 * The version without a date is for all the segment's remaining epochs. {@code OLDER} sends them to
 * the older segments.
 */
public final class RecordWriter {
  static final int DATED = -2;
  static final int OLDER = -3;

  /** A block may pass its size by this many records. */
  private static final int SHORT_ROWS_AT_ONCE = 16;

  private final Output out;
  private final long[] epochs;
  private final Runnable afterRecord;

  private long keys;
  private long dataBytes;
  private long pinnedBytes;

  /** Whether older segments may have the key, so that its deletion must stay. */
  private BooleanSupplier mayBeOlder;

  private int start;
  private int keyLength;

  /** Where the record ends without the deletions that hide nothing. */
  private int usefulEnd;

  /** How many of the epochs have yet to get a version of this key. */
  private int unserved;

  /** Serves those of the stamps that are later than {@code after}. */
  public RecordWriter(Output out, long after, List<Stamp> stamps, Runnable afterRecord) {
    this.out = out;
    this.epochs = stamps.stream().mapToLong(Stamp::epoch).filter(epoch -> epoch > after).toArray();
    this.mayBeOlder = () -> after != Directory.NOTHING_OLDER;
    this.afterRecord = afterRecord;
  }

  /** Starts a record with a row's key. */
  public void begin(long row) {
    reset(Row.keyLength(row));
    out.bytes(Row.key(row), keyLength);
  }

  /** Writes a whole record that all epochs see as this row. */
  public void write(long row) {
    if (Row.isDeleted(row) || epochs.length == 0) {
      begin(row);
      add(0, row);
      end();
      return;
    }
    out.bytes(Row.key(row), Row.keyLength(row));
    out.bytes(Row.value(row), Row.valueLength(row));
    keys++;
    dataBytes += Row.dataBytes(row);
    afterRecord.run();
  }

  /**
   * Does {@link #write} for a page's rows, as long as they are short and have versions from one up
   * to before a mark. Returns the index of the first other row.
   */
  public int writeShort(RowPage page, int from, long firstVersion, long mark) {
    int i = from;
    for (int end = i; i == end && i < page.size() && epochs.length > 0; ) {
      int first = i;
      end = Math.min(page.size(), i + SHORT_ROWS_AT_ONCE);
      out.reserve(SHORT_ROWS_AT_ONCE * (2 + Row.MAX_SHORT_KEY + Row.MAX_SHORT_VALUE));
      i = copyShort(page.rows(), first, end, firstVersion, mark);
      if (i > first) {
        afterRecord.run();
      }
    }
    return i;
  }

  private int copyShort(long[] rows, int from, int to, long firstVersion, long mark) {
    byte[] data = requireNonNull(out.array());
    long at = out.size();
    int i = from;
    for (; i < to; i++) {
      long row = rows[i];
      long header = Row.header(row);
      long version = Row.versionIn(header);
      int keyLength = Row.keyLengthIn(header);
      int length = Row.valueLengthIn(header);
      if (!Row.isShort(keyLength, length) || version < firstVersion || version >= mark) {
        break;
      }
      at = NativeWords.putShort(row + Row.HEADER_BYTES, keyLength, data, at);
      at = NativeWords.putShort(Row.shortValue(row, keyLength), length, data, at);
    }
    keys += i - from;
    dataBytes += at - out.size() - 2L * (i - from);
    out.rewind((int) at);
    return i;
  }

  /** Writes a record that says nothing of its key, and sends every epoch to the older segments. */
  public void writeOlder(byte[] key) {
    out.bytes(key).number(OLDER);
  }

  /** Adds a version, unless newer ones have served all the epochs from {@code since} on. */
  public void add(long since, long row) {
    int length = Row.valueLength(row);
    if (length == Row.DELETED) {
      addDeletion(since);
    } else if (date(since, keyLength + length)) {
      out.bytes(Row.value(row), length);
      usefulEnd = out.size();
    }
  }

  public void addDeletion(long since) {
    if (date(since, 0)) {
      out.number(Row.DELETED);
      usefulEnd = mayBeOlder.getAsBoolean() ? out.size() : usefulEnd;
    }
  }

  public void end() {
    if (usefulEnd == start) {
      out.rewind(start);
      return;
    }
    if (unserved > 0 || usefulEnd != out.size()) {
      out.rewind(usefulEnd);
      out.number(OLDER);
    }
    keys++;
    afterRecord.run();
  }

  void begin(byte[] data, int at, int length) {
    reset(length);
    out.bytes(data, at, length);
  }

  /**
   * Says what other segments have of the key whose record has just begun.
   *
   * @param hiddenFrom newer segments answer for the epochs from this one on
   */
  void leaveOut(long hiddenFrom, BooleanSupplier isInOlderSegments) {
    int found = Arrays.binarySearch(epochs, hiddenFrom);
    unserved = found < 0 ? ~found : found;
    mayBeOlder = isInOlderSegments;
  }

  void add(long since, byte[] data, int at, int length) {
    if (length == Row.DELETED) {
      addDeletion(since);
    } else if (date(since, keyLength + length)) {
      usefulEnd = out.bytes(data, at, length).size();
    }
  }

  /** Describes the records since the last call. */
  Directory.Part takePart(long start, long end, long liveBytes) {
    Directory.Part part = new Directory.Part(start, end, keys, dataBytes, pinnedBytes, liveBytes);
    keys = 0;
    dataBytes = 0;
    pinnedBytes = 0;
    return part;
  }

  /** Returns how many bytes its buffer holds. */
  int size() {
    return out.size();
  }

  boolean wantsOlder() {
    return unserved > 0;
  }

  private void reset(int keyLength) {
    this.keyLength = keyLength;
    start = out.size();
    usefulEnd = start;
    unserved = epochs.length;
  }

  private boolean date(long since, int bytes) {
    if (unserved == 0 || epochs[unserved - 1] < since) {
      return false;
    }
    dataBytes += bytes;
    pinnedBytes += unserved < epochs.length ? bytes : 0;
    if (since <= epochs[0]) {
      unserved = 0;
    } else {
      int found = Arrays.binarySearch(epochs, 0, unserved, since);
      unserved = found < 0 ? ~found : found;
      out.number(DATED).number(since);
    }
    return true;
  }
}
