package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/**
 * Counts distinct values for a query. A view's sets move to the store as they grow, but a query's
 * stay on the heap, where {@link ValueCounts} would take over a hundred bytes for each value.
 *
 * <p>A state is the number of values, and then the values.
 */
final class PackedDistinctCount extends Accumulator {
  private static final int MIN_SLOTS = 16;

  /** The slots are between a quarter and half full. */
  private static final int SLOT_BYTES_PER_ENTRY = 4 * Integer.BYTES;

  private final KeyCodec codec;
  private final BytesVector encoded = new BytesVector();

  /** The entries, end to end. Each is its group, its value's length and the value. */
  private byte[] entries = {};

  private int usedBytes;
  private int entryCount;

  /** Where each entry starts, plus one, by its hash. */
  private int[] slots = new int[MIN_SLOTS];

  private long[] counts = {};

  private interface EntryVisitor {
    void visit(int start, int group, int valueStart, int valueLength);
  }

  PackedDistinctCount(SqlType argument) {
    codec = KeyCodec.of(List.of(argument));
  }

  @Override
  public void reserve(int groupCount) {
    counts = Scratch.atLeast(counts, groupCount);
  }

  @Override
  public void clear(int groupCount) {
    Arrays.fill(counts, 0, groupCount, 0);
    Arrays.fill(slots, 0);
    usedBytes = 0;
    entryCount = 0;
  }

  @Override
  public void add(Selection rows, Vector argument) {
    encoded.clear();
    codec.encode(new Vector[] {argument}, rows.rows, rows.count, encoded);
    for (int i = 0; i < rows.count; i++) {
      add(rows.groups[rows.rows[i]], encoded.data, encoded.starts[i], encoded.lengths[i]);
    }
  }

  @Override
  public void merge(StateReader in) {
    for (int i = 0; i < in.count; i++) {
      for (long left = in.unsigned(i); left > 0; left--) {
        int length = (int) in.unsigned(i);
        add(in.groups[i], in.data, in.skip(i, length), length);
      }
    }
  }

  /** Writes the entry after the last one, and keeps it if it is new. */
  private void add(int group, byte[] data, int start, int length) {
    entries = Scratch.atLeast(entries, usedBytes + 2 * Varint.MAX_BYTES + length + Words.SLACK);
    int valueStart = Varint.write(entries, Varint.write(entries, usedBytes, group), length);
    System.arraycopy(data, start, entries, valueStart, length);
    int size = valueStart + length - usedBytes;
    int slot = slotOf(usedBytes, size);
    if (slots[slot] != 0) {
      return;
    }
    // A large array grows by a quarter.
    meter.accept(SLOT_BYTES_PER_ENTRY + size + size / 4);
    slots[slot] = usedBytes + 1;
    usedBytes += size;
    counts[group]++;
    if (++entryCount > slots.length / 2) {
      slots = new int[2 * slots.length];
      forEachEntry((at, _, from, bytes) -> slots[slotOf(at, from + bytes - at)] = at + 1);
    }
  }

  /** Returns the slot of an entry that equals this one, or else the free slot for it. */
  private int slotOf(int start, int size) {
    int mask = slots.length - 1;
    int slot = (int) Hashing.hash(entries, start, size) & mask;
    while (slots[slot] != 0 && !startsAlike(slots[slot] - 1, start, size)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** An entry of another size differs in its length, so what follows it does not matter. */
  private boolean startsAlike(int other, int start, int size) {
    return other + size <= entries.length && Words.equal(entries, other, entries, start, size);
  }

  private void forEachEntry(EntryVisitor visitor) {
    for (int at = 0; at < usedBytes; ) {
      int groupBytes = Varint.length(entries, at);
      int lengthBytes = Varint.length(entries, at + groupBytes);
      int length = (int) Varint.read(entries, at + groupBytes, lengthBytes);
      int valueStart = at + groupBytes + lengthBytes;
      visitor.visit(at, (int) Varint.read(entries, at, groupBytes), valueStart, length);
      at = valueStart + length;
    }
  }

  @Override
  public void measure(StateWriter out) {
    out.needNumbers(1);
    forEachEntry((_, group, _, length) -> out.needBytes(group, length));
  }

  @Override
  public void write(StateWriter out) {
    for (int group = 0; group < out.groupCount; group++) {
      out.unsigned(group, counts[group]);
    }
    forEachEntry((_, group, start, length) -> {
      out.unsigned(group, length);
      out.raw(group, entries, start, length);
    });
  }

  @Override
  public void results(int groupCount, Vector out, FailureSink failures) {
    out.reset(groupCount);
    System.arraycopy(counts, 0, ((LongVector) out).values, 0, groupCount);
  }
}
