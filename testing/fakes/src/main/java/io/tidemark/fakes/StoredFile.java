package io.tidemark.fakes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, and which of them would survive a power cut. */
final class StoredFile {
  private byte[] bytes;
  private int size;
  private int syncedSize;

  /** The durable contents, while a truncation that cut into them is not synced. */
  private byte @Nullable [] beforeTruncation;

  /** After a failed sync, Linux marks the pages clean: no later sync writes them. */
  private final BitSet neverWritten = new BitSet();

  StoredFile(byte[] durableBytes) {
    bytes = durableBytes.clone();
    size = bytes.length;
    syncedSize = size;
  }

  int size() {
    return size;
  }

  byte[] contents() {
    return Arrays.copyOf(bytes, size);
  }

  void append(ByteBuffer from, int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
    }
    from.get(bytes, size, length);
    size += length;
  }

  void read(int position, ByteBuffer into) {
    into.put(bytes, position, into.remaining());
  }

  void truncate(long newSize) {
    if (newSize < syncedSize && beforeTruncation == null) {
      beforeTruncation = Arrays.copyOf(bytes, syncedSize);
    }
    int oldSize = size;
    size = (int) Math.min(size, newSize);
    syncedSize = Math.min(syncedSize, size);
    neverWritten.clear(size, oldSize);
  }

  void sync() {
    syncedSize = size;
    beforeTruncation = null;
  }

  void failSync() {
    neverWritten.set(syncedSize, size);
  }

  void flipByte(int position) {
    bytes[position] ^= (byte) 0xff;
  }

  void losePower(RandomGenerator random) {
    if (beforeTruncation != null && random.nextBoolean()) {
      bytes = beforeTruncation;
      size = bytes.length;
    } else if (size > syncedSize) {
      tearUnsyncedBytes(random);
    }
    neverWritten.stream()
        .filter(position -> position < size)
        .forEach(position -> bytes[position] = 0);
    neverWritten.clear();
    sync();
  }

  private void tearUnsyncedBytes(RandomGenerator random) {
    int somewhere = random.nextInt(syncedSize, size);
    switch (random.nextInt(4)) {
      case 0 -> size = syncedSize;
      case 1 -> size = somewhere;
      case 2 -> Arrays.fill(bytes, somewhere, random.nextInt(somewhere, size) + 1, (byte) 0);
      default -> {}
    }
  }
}
