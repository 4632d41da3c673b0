package io.tidemark.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HugeHeapTest {
  private static final String HEAP = " rw-s 00000000 00:01 7   /memfd:java_heap (deleted)";
  private static final String RESERVED = "40000600000-40400000000 ---p 00000000 00:00 0";
  private static final String KERNELS =
      "ffffffffff600000-ffffffffff601000 --xp 0 00:00 0 [vsyscall]";

  private final List<Long> requests = new ArrayList<>();
  private final HugeHeap heap = new HugeHeap(requests::add);

  @Test
  void asksOnceForEachPageOfAGrowingHeapAndForNothingElse() {
    heap.follow(List.of("40000000000-40000400000" + HEAP, RESERVED, KERNELS));
    heap.follow(List.of("40000000000-40000400000" + HEAP, KERNELS));
    heap.follow(List.of("40000000000-40000600000" + HEAP, RESERVED, KERNELS));

    assertThat(requests).containsExactly(0x40000000000L, 0x40000200000L, 0x40000400000L);
  }

  @Test
  void asksAgainForAPageThatTheHeapHadGivenUp() {
    heap.follow(List.of("40000000000-40000200000" + HEAP));
    heap.follow(List.of("40000200000-40000400000" + HEAP));
    heap.follow(List.of("40000000000-40000400000" + HEAP));

    assertThat(requests).containsExactly(0x40000000000L, 0x40000200000L, 0x40000000000L);
  }
}
