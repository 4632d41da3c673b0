package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Clock;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanQueueTest implements Clock {
  private final ScanQueue queue = new ScanQueue(this, () -> 1);
  private long millis;

  @Test
  void aSmallScanNeverWaitsForLargeOnes() {
    large(20);
    large(20);
    assertThat(new Reader().ask(1).sent).hasSize(1);
  }

  @Test
  void aThirdLargeScanStartsWhenAnotherEnds() {
    Reader first = large(2);
    large(2);
    Reader third = large(2);
    pass(1000);
    assertThat(third.sent).isEmpty();
    first.answerAll().scan.close();
    assertThat(third.sent).hasSize(2);
  }

  @Test
  void sixteenLongScansRunAfterTwoSecondsAndFurtherOnesAreRefused() {
    List<Reader> first = Stream.generate(() -> large(2)).limit(16).toList();
    Reader running = large(1);
    CompletableFuture<?> starting = queue.scanTurn();
    pass(2001);
    assertThat(first)
        .allSatisfy(scan -> assertThat(scan.answerAll().results.getLast()).isCompleted());
    for (CompletableFuture<?> refused : List.of(running.results.getLast(), starting)) {
      assertThat(((SqlException) refused.exceptionNow()).state())
          .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }
  }

  @Test
  void scansThatWaitForTheirClientsKeepNobodyFromATurn() {
    large(2).answerAll();
    large(2).answerAll();
    pass(100);
    assertThat(large(2).sent).hasSize(2);
  }

  @Test
  void aTurnThatWasAwaitedBeforeTheEpochGoesToTheNextLargeScan() {
    large(2);
    assertThat(queue.scanTurn()).isCompleted();
    assertThat(queue.scanTurn()).isNotDone();
    assertThat(large(2).sent).hasSize(2);
  }

  /** Starts a scan that has had its first pages, and asks for more. */
  private Reader large(int pages) {
    return new Reader().ask(8).answerAll().ask(pages);
  }

  private void pass(long more) {
    millis += more;
    queue.advance();
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  private final class Reader {
    final ScanQueue.Scan scan = queue.newScan();
    final List<CompletableFuture<byte[]>> sent = new ArrayList<>();
    final List<CompletableFuture<byte[]>> results = new ArrayList<>();

    Reader ask(int pages) {
      for (int i = 0; i < pages; i++) {
        results.add(
            scan.add(_ -> {
              sent.add(new CompletableFuture<>());
              return sent.getLast();
            }));
      }
      return this;
    }

    Reader answerAll() {
      while (!sent.isEmpty()) {
        sent.removeFirst().complete(new byte[1]);
      }
      return this;
    }
  }
}
