package io.tidemark.dataflow.heap;

import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.types.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Edits copies of values that have no address, and puts them back when it is closed. */
final class CopyingEditor implements ValueEditor, AutoCloseable {
  private final Map<byte[], byte[]> rows;
  private final Format format;
  private final Arena arena = Arena.ofConfined();
  private final Map<byte[], MemorySegment> copies = new TreeMap<>(Arrays::compare);

  CopyingEditor(Map<byte[], byte[]> rows, Format format) {
    this.rows = rows;
    this.format = format;
  }

  @Override
  public long[] open(BytesVector keys) {
    long[] cells = new long[keys.size];
    for (int i = 0; i < keys.size; i++) {
      MemorySegment copy = copies.computeIfAbsent(keys.bytes(i), this::copyOf);
      cells[i] = copy == null ? NO_CELL : copy.address() + copy.byteSize() / Long.BYTES;
    }
    return cells;
  }

  private @Nullable MemorySegment copyOf(byte[] key) {
    byte[] value = rows.get(key);
    if (value == null) {
      value = new byte[format.newWords() * Long.BYTES];
      NativeWords.write(value, 0, format.mark());
    }
    return format.matches(NativeWords.read(value, 0), value.length)
        ? arena.allocate(value.length, Long.BYTES).copyFrom(MemorySegment.ofArray(value))
        : null;
  }

  @Override
  public int size() {
    return copies.size();
  }

  @Override
  public void listOpened(BytesVector keys, BytesVector before, BytesVector after) {
    copies.forEach((key, copy) -> {
      keys.add(key);
      HeapShard.add(rows.get(key), before);
      after.add(copy.toArray(ValueLayout.JAVA_BYTE));
    });
  }

  @Override
  public void close() {
    copies.forEach((key, copy) -> rows.put(key, copy.toArray(ValueLayout.JAVA_BYTE)));
    arena.close();
  }
}
