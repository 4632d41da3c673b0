package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Counts distinct integers that are never retracted. Ids and times come in clusters, so a side
 * table's key stands for a block of neighbours, and many values cost one probe.
 *
 * <p>A block is a list of two-byte offsets in the order of their arrival, until a bitmap is
 * shorter.
 */
final class DistinctIntegers extends DistinctCount {
  private static final int BLOCK_BITS = 14;
  private static final int BITMAP_BYTES = (1 << BLOCK_BITS) / Byte.SIZE;
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  /** With more new values than this, marking a list in a bitmap costs less than searching it. */
  private static final int MAX_SEARCHES = 8;

  private static final long ONES = 0x0001_0001_0001_0001L;
  private static final int NONE = -1;
  private static final int RECENT_SLOTS = 512;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final KeyTable blocks = new KeyTable();
  private final BytesVector keys = new BytesVector();
  private final BytesVector before = new BytesVector();
  private final BytesVector after = new BytesVector();

  /** Pairs of a group, with the number of clearings before it, and a value. */
  private long[] recent = {};

  private int[] unseen = {};
  private byte[] bitmap = {};

  private int[] offsets = {};
  private int[] groups = {};
  private int[] blockOf = {};

  /** For each block its first new value, and for each value the next. */
  private int[] first = {};

  private int[] next = {};

  DistinctIntegers(SqlType argument) {
    super(argument, false);
  }

  /** Hot values come again at once, and one comparison then spares them the hash table. */
  @Override
  public void add(Selection rows, Vector argument) {
    recent = Scratch.atLeast(recent, 2 * RECENT_SLOTS);
    unseen = Scratch.atLeast(unseen, rows.count);
    long[] numbers = ((LongVector) argument).values;
    long era = values.clearings() << Integer.SIZE;
    int count = 0;
    for (int i = 0; i < rows.count; i++) {
      int row = rows.rows[i];
      long owner = era + rows.groups[row] + 1;
      int slot =
          2
              * ((int) (((numbers[row] + owner * MIXER) * MIXER) >>> Integer.SIZE)
                  & (RECENT_SLOTS - 1));
      unseen[count] = row;
      count += Long.signum((recent[slot] ^ owner) | (recent[slot + 1] ^ numbers[row])) & 1;
      recent[slot] = owner;
      recent[slot + 1] = numbers[row];
    }
    rows.rows = unseen;
    rows.count = count;
    super.add(rows, argument);
  }

  @Override
  public void spill(BytesVector groupKeys, ShardWriter state, TableId table) {
    keys.clear();
    for (int group = 0; group < groupKeys.size; group++) {
      if (mustSpill(group)) {
        takeValues(groupKeys, group);
      }
    }
    if (keys.size == 0) {
      return;
    }
    chainByBlock();
    before.clear();
    state.get(table, blocks.keys(), before);
    keys.clear();
    after.clear();
    for (int block = 0; block < blocks.size(); block++) {
      update(block);
    }
    state.put(table, keys, after);
  }

  private void takeValues(BytesVector groupKeys, int group) {
    offsets = Scratch.atLeast(offsets, keys.size + values.size(group));
    groups = Scratch.atLeast(groups, keys.size + values.size(group));
    byte[] number = new byte[Varints.MAX_BYTES];
    for (int e = values.first(group); e != ValueCounts.NO_ENTRY; e = values.next(e)) {
      long value = Varints.read(values.data(), values.start(e));
      offsets[keys.size] = (int) value & ((1 << BLOCK_BITS) - 1);
      groups[keys.size] = group;
      Words.appendJoined(
          keys, groupKeys, group, number, 0, Varints.write(number, 0, value >> BLOCK_BITS));
    }
    values.drop(group);
  }

  private void chainByBlock() {
    blockOf = Scratch.atLeast(blockOf, keys.size);
    next = Scratch.atLeast(next, keys.size);
    blocks.clear();
    blocks.intern(keys, blockOf);
    first = Scratch.atLeast(first, blocks.size());
    Arrays.fill(first, 0, blocks.size(), NONE);
    for (int value = 0; value < keys.size; value++) {
      next[value] = first[blockOf[value]];
      first[blockOf[value]] = value;
    }
  }

  /** Adds a block's new values to a copy of it, which is stored if any is new to it. */
  private void update(int block) {
    int length = before.isNull(block) ? 0 : before.lengths[block];
    after.reserveBytes(BITMAP_BYTES + Long.BYTES);
    System.arraycopy(
        before.data, length == 0 ? 0 : before.starts[block], after.data, after.used, length);
    boolean isMarked = length < BITMAP_BYTES && hasManyValues(block);
    if (isMarked) {
      markList(length);
    }
    int added = 0;
    for (int value = first[block]; value != NONE; value = next[value]) {
      int offset = offsets[value];
      if (length == BITMAP_BYTES) {
        added += mark(after.data, after.used, offset) ? 1 : 0;
        continue;
      }
      SHORTS.set(after.data, after.used + length, (short) offset);
      if (isMarked ? mark(bitmap, 0, offset) : firstPlaceOf(offset) == length) {
        added++;
        length += Short.BYTES;
        if (length == BITMAP_BYTES) {
          markList(length);
          System.arraycopy(bitmap, 0, after.data, after.used, BITMAP_BYTES);
        }
      }
    }
    if (added > 0) {
      spilled[groups[first[block]]] += added;
      keys.addFrom(blocks.keys(), block);
      after.addWritten(length);
    }
  }

  private boolean hasManyValues(int block) {
    int value = first[block];
    for (int i = 0; i < MAX_SEARCHES && value != NONE; i++) {
      value = next[value];
    }
    return value != NONE;
  }

  /** Searches the list, four offsets at a time, for one that it has. */
  private int firstPlaceOf(int offset) {
    for (int at = 0; ; at += Long.BYTES) {
      long differences = Words.loadWithin(after.data, after.used + at) ^ (offset * ONES);
      long matches = (differences - ONES) & ~differences & (ONES << (Short.SIZE - 1));
      if (matches != 0) {
        return at + Long.numberOfTrailingZeros(matches) / Short.SIZE * Short.BYTES;
      }
    }
  }

  /** Makes the bitmap have just the offsets in so many bytes of the list. */
  private void markList(int length) {
    bitmap = Scratch.atLeast(bitmap, BITMAP_BYTES);
    Arrays.fill(bitmap, (byte) 0);
    for (int at = 0; at < length; at += Short.BYTES) {
      var _ = mark(bitmap, 0, (short) SHORTS.get(after.data, after.used + at));
    }
  }

  /** Sets a value's bit, and returns whether it is new. */
  private static boolean mark(byte[] data, int start, int offset) {
    int at = start + offset / Byte.SIZE;
    byte old = data[at];
    data[at] = (byte) (old | (1 << (offset % Byte.SIZE)));
    return data[at] != old;
  }
}
