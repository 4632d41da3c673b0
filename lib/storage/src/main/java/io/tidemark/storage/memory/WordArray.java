package io.tidemark.storage.memory;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Words off the heap that never change once they are shared. Small blocks hold them, so no size
 * wastes much.
 */
public final class WordArray {
  private static final int BLOCK_BITS = 10;
  private static final int BLOCK_WORDS = 1 << BLOCK_BITS;

  private final Memory memory;
  private final long[] blocks;
  private final int length;

  public WordArray(Memory memory, long[] words) {
    this(memory, words.length, i -> words[i]);
  }

  public WordArray(Memory memory, int length, IntToLongFunction words) {
    this.memory = memory;
    this.length = length;
    this.blocks = new long[Math.ceilDiv(length, BLOCK_WORDS)];
    Arrays.setAll(blocks, block -> memory.allocate(blockBytes(block)));
    for (int i = 0; i < length; i++) {
      set(i, words.applyAsLong(i));
    }
  }

  public void set(int index, long word) {
    Native.putLong(addressOf(index), word);
  }

  public long get(int index) {
    return Native.getLong(addressOf(index));
  }

  public long bytes() {
    return IntStream.range(0, blocks.length).mapToLong(this::blockBytes).sum();
  }

  public void free() {
    for (int block = 0; block < blocks.length; block++) {
      memory.free(blocks[block], blockBytes(block));
    }
  }

  private long addressOf(int index) {
    return blocks[index >>> BLOCK_BITS] + (long) (index & (BLOCK_WORDS - 1)) * Long.BYTES;
  }

  private long blockBytes(int block) {
    return Memory.blockBytes(
        (long) Math.min(BLOCK_WORDS, length - block * BLOCK_WORDS) * Long.BYTES);
  }
}
