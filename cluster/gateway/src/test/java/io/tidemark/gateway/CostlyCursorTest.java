package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CostlyCursorTest {
  @Test
  void aStepThatMayWaitForTheDiskLeavesTheLoopHoweverQuickItIs() {
    CompletableFuture<Thread> reader = new CompletableFuture<>();
    Cursor spilled =
        new Cursor() {
          @Override
          public Step next() {
            reader.complete(Thread.currentThread());
            return Step.DONE;
          }

          @Override
          public boolean mayBlock() {
            return true;
          }

          @Override
          public void close() {}
        };
    try (Cursor cursor = CostlyCursor.open(new FakeCluster().newest(), () -> spilled)) {
      var _ = cursor.next();
      assertThat(reader.join()).isNotSameAs(Thread.currentThread());
    }
  }

  @Test
  void workThatAddsUpLeavesTheLoopAlthoughNoStepIsLong() {
    FakeCluster cluster = new FakeCluster();
    List<Thread> threads = new ArrayList<>();
    Cursor mergingPages =
        new Cursor() {
          @Override
          public Step next() {
            threads.add(Thread.currentThread());
            for (long start = System.nanoTime(); System.nanoTime() - start < 400_000; ) {
              Thread.onSpinWait();
            }
            return new Step.Wait(CompletableFuture.completedFuture(true));
          }

          @Override
          public void close() {}
        };
    try (Cursor cursor = CostlyCursor.open(cluster.newest(), () -> mergingPages)) {
      for (int i = 0; i < 40; i++) {
        var _ = ((Step.Wait) cursor.next()).ready().join();
      }
    }
    assertThat(threads.subList(3, threads.size()))
        .isNotEmpty()
        .doesNotContain(Thread.currentThread());
  }
}
