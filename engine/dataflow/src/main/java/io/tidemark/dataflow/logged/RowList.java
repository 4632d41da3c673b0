package io.tidemark.dataflow.logged;

import static io.tidemark.storage.format.NativeWords.padded;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;

/**
 * A view of one partition's rows, which lie in one block in the window's order.
 *
 * <pre>
 * block: head | end | low | key's length and size | key | measures | slot... | free | rest...
 * slot:  time | where the rest lies, and its length | measures
 * </pre>
 *
 * The slots from {@link #head} up to {@link #end} are in use. The one before the head has at least
 * its {@link Measures}. A row's <i>rest</i> is what follows its time, padded with zeros. One of
 * under eight bytes lies in the slot, in place of where it would lie.
 */
final class RowList {
  static final int TIME = 0;
  static final int PLACE = 8;
  static final int MEASURES = 16;

  static final int MAX_KEY_BYTES = 1 << 20;

  /** Marks a place that has the rest itself in its low bytes, and the length in its highest. */
  private static final long INLINE = Long.MIN_VALUE;

  /** The place of an empty rest. */
  static final long NO_REST = INLINE;

  private static final int INLINE_BITS = Long.SIZE - Byte.SIZE;

  private static final int END = 4;
  private static final int LOW = 8;
  private static final int SHAPE = 12;
  private static final int KEY = 16;

  final int stride;
  long block;
  int head;
  int end;

  private long slots;
  private int low;
  int keyLength;

  RowList(int measureBytes) {
    stride = MEASURES + measureBytes;
  }

  static int roomFor(int restLength) {
    return restLength < Long.BYTES ? 0 : padded(restLength);
  }

  static int lengthAt(long place) {
    return place < 0 ? (int) (place >>> INLINE_BITS) & (Long.BYTES - 1) : (int) place;
  }

  static int sizeOf(long block) {
    return Native.getInt(block + SHAPE) & 0xff;
  }

  static boolean hasKey(long block, byte[] data, int at, int length) {
    return Native.getInt(block + SHAPE) >>> Byte.SIZE == length
        && NativeWords.equal(block + KEY, data, at, length);
  }

  /** Makes an empty list with room for one row, and returns its block. */
  long create(Blocks blocks, byte[] data, int at, int length, int restLength) {
    keyLength = length;
    int size = Blocks.sizeFor(bytesFor(1, roomFor(restLength)));
    begin(blocks.allocate(size), size);
    NativeWords.store(data, at, length, block + KEY);
    for (int word = MEASURES; word < stride; word += Long.BYTES) {
      set(-1, word, 0);
    }
    close();
    return block;
  }

  private long bytesFor(int rows, long restBytes) {
    return KEY + padded(keyLength) + (rows + 1L) * stride - MEASURES + restBytes;
  }

  private void begin(long address, int size) {
    block = address;
    Native.putInt(block + SHAPE, keyLength << Byte.SIZE | size);
    slots = block + bytesFor(0, 0);
    head = 0;
    end = 0;
    low = Blocks.bytesOf(size);
  }

  void open(long address) {
    block = address;
    head = Native.getInt(block);
    end = Native.getInt(block + END);
    low = Native.getInt(block + LOW);
    keyLength = Native.getInt(block + SHAPE) >>> Byte.SIZE;
    slots = block + bytesFor(0, 0);
  }

  void close() {
    Native.putInt(block, head);
    Native.putInt(block + END, end);
    Native.putInt(block + LOW, low);
  }

  /** Returns the sum of the words that a new row is about to need, so that their misses overlap. */
  long touch() {
    return time(head) + time(Math.max(head, end - 1)) + Native.getLong(block + low - Long.BYTES);
  }

  private long slot(int row) {
    return slots + (long) row * stride;
  }

  long get(int row, int word) {
    return Native.getLong(slot(row) + word);
  }

  void set(int row, int word, long value) {
    Native.putLong(slot(row) + word, value);
  }

  long time(int row) {
    return get(row, TIME);
  }

  /** Returns a number other than 0 that gives a row's rest until the list is moved. */
  long place(int row) {
    return get(row, PLACE);
  }

  int clamp(long row) {
    return (int) Math.min(Math.max(row, head), end);
  }

  /**
   * Returns the first row in which a rising word is at least a value, looking near a likely one.
   */
  int seek(int word, long value, int likely) {
    int below = head - 1;
    int reaches = end;
    int next = Math.min(Math.max(likely, head), end - 1);
    for (int step = 1; below < next && next < reaches; step *= 2) {
      if (get(next, word) >= value) {
        reaches = next;
        next -= step;
      } else {
        below = next;
        next += step;
      }
    }
    while (reaches - below > 1) {
      int middle = (below + reaches) >>> 1;
      if (get(middle, word) >= value) {
        reaches = middle;
      } else {
        below = middle;
      }
    }
    return reaches;
  }

  /** Returns where a time would lie if the rows before one were spread evenly. */
  int guess(long time, int row) {
    if (row - head < 8) {
      return head;
    }
    double first = (double) time(head);
    return head + (int) ((row - head) * Math.min(1, (time - first) / (time(row) - first + 1)));
  }

  /** Returns the first row whose time is later than one. */
  int after(long time, int likely) {
    return time == Long.MAX_VALUE ? end : seek(TIME, time + 1, likely);
  }

  /** Compares the start of a row's rest with some bytes. No rest is a prefix of another. */
  int compareRest(int row, byte[] data, int at, int length) {
    long place = place(row);
    long rest = block + (place >>> Integer.SIZE);
    int common = Math.min(lengthAt(place), length);
    for (int done = 0; done < common; done += Long.BYTES) {
      long own = place < 0 ? place : Native.getLong(rest + done);
      long differing = own ^ NativeWords.read(data, at + done);
      int same = Long.numberOfTrailingZeros(differing) / Byte.SIZE;
      if (differing != 0 && done + same < common) {
        return (int) (own >>> (Byte.SIZE * same) & 0xff) - (data[at + done + same] & 0xff);
      }
    }
    return 0;
  }

  boolean hasRoom(int rows, long restBytes) {
    return slot(end + rows) + restBytes <= block + low;
  }

  /**
   * Copies the rows in use to a block that has room for more. Returns false, and does nothing, if
   * that would be too large.
   */
  boolean move(Blocks blocks, int moreRows, long moreRestBytes) {
    int count = end - head;
    long restBytes = moreRestBytes;
    for (int row = head; row < end; row++) {
      restBytes += roomFor(lengthAt(place(row)));
    }
    long bytes = bytesFor(count + moreRows, restBytes);
    if (bytes > blocks.maxListBytes()) {
      return false;
    }
    // Most partitions have a row now and then, and room for more would be wasted on them.
    int size = Blocks.sizeFor(count > 2 ? bytes + bytes / 2 : bytes);
    int oldSize = sizeOf(block);
    boolean stays = size <= oldSize && oldSize <= size + 2 && Blocks.canSetAside(oldSize);
    long old = stays ? blocks.setAside(block, oldSize) : block;
    long oldSlots = slot(head) - block + old;
    int measureBytes = stride - MEASURES;
    begin(stays ? block : blocks.allocate(size), stays ? oldSize : size);
    Native.copyWords(old + KEY, block + KEY, padded(keyLength));
    Native.copyWords(oldSlots - measureBytes, slots - measureBytes, measureBytes + count * stride);
    end = count;
    for (int row = 0; row < count; row++) {
      long place = place(row);
      if (place > 0) {
        int length = (int) place;
        low -= padded(length);
        Native.copyWords(old + (place >>> Integer.SIZE), block + low, padded(length));
        set(row, PLACE, (long) low << Integer.SIZE | length);
      }
    }
    if (!stays) {
      blocks.free(old, sizeOf(old));
    }
    return true;
  }

  /** Copies the slots of a range to where they start at another row. */
  void shift(int from, int to, int target) {
    if (to - from > 2) {
      Native.move(slot(from), slot(target), (long) (to - from) * stride);
      return;
    }
    for (int i = 0; i < to - from; i++) {
      int offset = target > from ? to - from - 1 - i : i;
      for (int word = 0; word < stride; word += Long.BYTES) {
        set(target + offset, word, get(from + offset, word));
      }
    }
  }

  /** Writes a row into a slot, but not its measures. */
  void write(int row, long time, byte[] data, int restAt, int restLength) {
    set(row, TIME, time);
    if (restLength < Long.BYTES) {
      set(
          row,
          PLACE,
          INLINE | (long) restLength << INLINE_BITS | Words.prefix(data, restAt, restLength));
      return;
    }
    low -= padded(restLength);
    NativeWords.store(data, restAt, restLength, block + low);
    set(row, PLACE, (long) low << Integer.SIZE | restLength);
  }

  /** Returns about how long a row is as a whole. */
  int bytesOf(int row) {
    return keyLength + Long.BYTES + lengthAt(place(row));
  }

  /** Appends a row as the operator's input had it. */
  void appendTo(BytesVector rows, long time, long place) {
    int length = lengthAt(place);
    rows.reserveBytes(keyLength + Varints.MAX_BYTES + length + NativeWords.LOAD_SLACK_BYTES);
    NativeWords.load(block + KEY, keyLength, rows.data, rows.used);
    int at = Varints.write(rows.data, rows.used + keyLength, time);
    if (place < 0) {
      Words.store(rows.data, at, place);
    } else {
      NativeWords.load(block + (place >>> Integer.SIZE), length, rows.data, at);
    }
    rows.addWritten(at + length - rows.used);
  }
}
