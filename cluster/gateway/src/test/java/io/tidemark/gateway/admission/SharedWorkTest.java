package io.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedWorkTest {
  private record Started(CompletableFuture<Integer> result, WeakReference<byte[]> input) {}

  /** Plans are cached, and their work has a whole catalog. */
  @Test
  void aResultDoesNotKeepWhatItWasMadeFrom() {
    Started started = start(new byte[7]);

    System.gc();

    assertThat(started.input.get()).isNull();
    assertThat(started.result).isCompletedWithValue(7);
  }

  private static Started start(byte[] input) {
    return new Started(
        SharedWork.start(() -> input.length, Runnable::run), new WeakReference<>(input));
  }
}
