package io.tidemark.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MemoryTest {
  @Test
  void blocksNeverOverlapAndAllMemoryComesBack() {
    Memory memory = new Memory(Long.MAX_VALUE);
    Random random = new Random(1);
    NavigableMap<Long, Long> sizes = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      long bytes = Memory.blockBytes(1L << random.nextInt(19));
      long address = memory.allocate(bytes);
      assertThat(sizes.subMap(address, address + bytes)).isEmpty();
      Map.Entry<Long, Long> before = sizes.lowerEntry(address);
      assertThat(before == null ? 0 : before.getKey() + before.getValue())
          .isLessThanOrEqualTo(address);
      sizes.put(address, bytes);
      while (!sizes.isEmpty() && random.nextInt(100) < 48) {
        long freed = sizes.ceilingKey(random.nextLong(sizes.firstKey(), sizes.lastKey() + 1));
        memory.free(freed, sizes.remove(freed));
      }
    }
    sizes.forEach(memory::free);

    assertThat(memory.usedBytes()).isZero();
    assertThat(memory.reservedBytes()).isZero();
  }
}
