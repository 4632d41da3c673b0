package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.NO_CELL;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;

/**
 * A few distinct integers or short strings that are never retracted. Each is a <i>member</i>, a
 * number of one to seven bytes that is not zero. Members fill slots of one size from the first on.
 */
final class PackedSet implements PackedAccumulator {
  private static final int LEAST_BYTES = 4;
  private static final int MOST_BYTES = 30;

  /** Stands for a value that is too long to be a member. */
  private static final long NO_MEMBER = -1;

  private final DistinctCount sets;
  private final BitField slotBytes = BitField.exactly(3);

  /** A set grows much faster than a number's bits do, and so has a greater weight. */
  private final BitField slots =
      new BitField(LEAST_BYTES * Byte.SIZE, MOST_BYTES * Byte.SIZE, 3 * LEAST_BYTES * Byte.SIZE);

  private final BytesVector encoded = new BytesVector();
  private final Selection selection = new Selection();
  private final Vector values;
  private int[] valueGroups = {};

  /** Where each measured group's values start, and then where the last one's end. */
  private int[] firstValues = {};

  PackedSet(DistinctCount sets, Vector values) {
    this.sets = sets;
    this.values = values;
  }

  private static int bytesOf(long number) {
    return Long.BYTES - (Long.numberOfLeadingZeros(number) >>> 3);
  }

  private static long memberOf(Vector column, int row) {
    if (column instanceof BytesVector strings) {
      int length = strings.lengths[row];
      long bytes = Words.prefix(strings.data, strings.starts[row], length);
      return length < Long.BYTES && bytesOf(bytes) == length ? bytes + 1 : NO_MEMBER;
    }
    long code = Varint.zigzag(((LongVector) column).values[row]);
    return code < 0 ? NO_MEMBER : code + 1;
  }

  private void addValue(long member) {
    if (values instanceof BytesVector strings) {
      strings.reserveBytes(Long.BYTES);
      Words.store(strings.data, strings.used, member - 1);
      strings.addWritten(bytesOf(member - 1));
    } else {
      ((LongVector) values).add(Varint.unzigzag(member - 1));
    }
  }

  private static long memberIn(long word, int skippedBytes, int size) {
    return word >>> (Byte.SIZE * skippedBytes) & ~(-1L << (Byte.SIZE * size));
  }

  @Override
  public List<BitField> fields() {
    return List.of(slotBytes, slots);
  }

  @Override
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    rows.keepLeftBy(from -> add(cells, rows, from, argument));
  }

  private int add(long[] cells, Selection rows, int from, Vector argument) {
    int[] selected = rows.rows;
    int i = from;
    for (int end = rows.count; i < end; i++) {
      long cell = cells[selected[i]];
      if (cell == NO_CELL
          || !tryAdd(cell, BitField.wordsOf(cell), memberOf(argument, selected[i]))) {
        break;
      }
    }
    return i;
  }

  private boolean tryAdd(long cell, int words, long member) {
    long sizeAddress = BitField.address(slotBytes.table(), cell);
    int oldSize = (int) slotBytes.unsigned(Native.getLong(sizeAddress), words);
    int size = oldSize | (bytesOf(member) & ((oldSize - 1) >> (Integer.SIZE - 1)));
    if (bytesOf(member) > size || size == Long.BYTES || !include(cell, words, member, size)) {
      return false;
    }
    Native.putLong(sizeAddress, Native.getLong(sizeAddress) | slotBytes.placed(size, words));
    return true;
  }

  private boolean include(long cell, int words, long member, int size) {
    for (int at = slots.firstByte(words), end = at + (slots.bits(words) >>> 3);
        at + size <= end;
        at += size) {
      int offset = BitField.loadOffset(words, at);
      long address = BitField.addressOf(cell) + offset;
      long word = Native.getLong(address);
      long held = memberIn(word, at - offset, size);
      // One test for a free slot and for the member's own, since nobody can predict which it is.
      if ((-held & -(held ^ member)) >= 0) {
        Native.putLong(address, word | member << (Byte.SIZE * (at - offset)));
        return true;
      }
    }
    return false;
  }

  private int endOfSlots(long cell) {
    return slots.firstByte(cell) + (slots.bits(cell) >>> 3);
  }

  /** Returns the member in a slot, or zero if that is free or past the last. */
  private long member(byte[] data, long spot, int slot) {
    int size = (int) slotBytes.unsigned(slotBytes.load(data, spot), spot);
    int at = slots.firstByte(spot) + slot * size;
    int offset = BitField.loadOffset(spot, at);
    return at + size > endOfSlots(spot)
        ? 0
        : memberIn(Words.loadWithin(data, BitField.positionOf(spot) + offset), at - offset, size);
  }

  private int sizeOf(byte[] data, long spot) {
    int size = 0;
    while (member(data, spot, size) != 0) {
      size++;
    }
    return size;
  }

  @Override
  public void merge(StateReader in) {
    values.clear();
    for (int i = 0; i < in.count; i++) {
      int size = sizeOf(in.data, in.spot(i));
      valueGroups = Scratch.atLeast(valueGroups, values.size + size);
      for (int slot = 0; slot < size; slot++) {
        valueGroups[values.size] = in.groups[i];
        addValue(member(in.data, in.spot(i), slot));
      }
    }
    selection.reset(values.size, valueGroups, null);
    sets.add(selection, values);
  }

  @Override
  public void load(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      sets.spilled[in.groups[i]] = sizeOf(in.data, in.spot(i));
    }
  }

  @Override
  public void measure(int[] words, int groupCount) {
    encoded.clear();
    firstValues = Scratch.atLeast(firstValues, groupCount + 1);
    for (int group = 0; group < groupCount; group++) {
      // A member's key takes at most twice its bytes.
      if (words[group] != PackedStates.UNFIT && !sets.list(group, 2 * MOST_BYTES, encoded)) {
        words[group] = PackedStates.UNFIT;
      }
      firstValues[group + 1] = encoded.size;
    }

    values.clear();
    sets.codec.decode(encoded, new Vector[] {values});
    for (int group = 0; group < groupCount; group++) {
      int size = slotBytesOf(group);
      int bits = Byte.SIZE * size * (firstValues[group + 1] - firstValues[group]);
      words[group] = size == Long.BYTES ? PackedStates.UNFIT : slots.wordsFor(bits, words[group]);
    }
  }

  private int slotBytesOf(int group) {
    long all = 0;
    for (int value = firstValues[group]; value < firstValues[group + 1]; value++) {
      all |= memberOf(values, value);
    }
    return bytesOf(all);
  }

  @Override
  public void write(int group, byte[] data, long spot) {
    int size = slotBytesOf(group);
    slotBytes.fill(data, spot, size);
    int at = BitField.positionOf(spot) + slots.firstByte(spot);
    for (int value = firstValues[group]; value < firstValues[group + 1]; value++, at += size) {
      Words.store(data, at, Words.loadWithin(data, at) | memberOf(values, value));
    }
  }
}
