package io.tidemark.types;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeMemoryTest {
  private static final long HEAP = 96 << 10;

  private final NodeMemory memory = new NodeMemory(HEAP, true);

  @Test
  void clientsCannotBorrowTheDataflowsFloor() {
    fill(memory.sessions());
    fill(memory.sentWrites());
    fill(memory.queries());
    assertThat(memory.clientBytes()).isLessThan(HEAP / 2);
    assertThat(fill(memory.dataflow())).isEqualTo(HEAP / 4);
  }

  @Test
  void queriesGetTheirWholeLimitWhileOthersStayWithinTheirFloors() {
    assertThat(fill(memory.queries())).isEqualTo(HEAP / 3);
    assertThat(fill(memory.sessions())).isEqualTo(HEAP / 8);
    assertThat(fill(memory.fetches())).isEqualTo(HEAP / 4);
    assertThat(fill(memory.queuedWrites())).isZero();
  }

  @Test
  void aNodeWithoutAWorkerGivesThatFloorToClients() {
    NodeMemory gateway = new NodeMemory(HEAP, false);
    fill(gateway.queries());
    assertThat(fill(gateway.sessions())).isEqualTo(HEAP / 4);
  }

  @Test
  void anOverdraftRefusesBorrowersAndSparesFloors() {
    memory.messages().reserve(HEAP);
    assertThat(fill(memory.queries())).isZero();
    assertThat(fill(memory.sessions())).isEqualTo(HEAP / 8);
    memory.messages().release(HEAP);
    assertThat(fill(memory.queries())).isEqualTo(HEAP / 3);
  }

  @Test
  void threadsThatCrossAFloorLoseNoBytes() {
    IntStream.range(0, 200_000)
        .parallel()
        .forEach(i -> {
          MemoryPool pool = i % 2 == 0 ? memory.sessions() : memory.fetches();
          long bytes = i % (HEAP / 4);
          if (pool.tryReserve(bytes)) {
            pool.release(bytes);
          }
        });
    assertThat(fill(memory.dataflow())).isEqualTo(HEAP / 4 + HEAP / 3);
  }

  /** Reserves all that a pool gives, and returns how much that was. */
  private static long fill(MemoryPool pool) {
    long bytes = 0;
    while (pool.tryReserve(1)) {
      bytes++;
    }
    return bytes;
  }
}
