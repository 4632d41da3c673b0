package io.tidemark.testkit.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** Harm that comes and goes. Each spell and each gap after it has a random length, in ms. */
record Rhythm(long leastSpell, long mostSpell, long leastGap, long mostGap) {
  /**
   * Switches the harm on and off from another thread, and returns what ends that and leaves it off.
   */
  Runnable play(Consumer<Boolean> harm, long seed) {
    CountDownLatch end = new CountDownLatch(1);
    Random random = new Random(seed);
    Runnable loop =
        () -> {
          do {
            harm.accept(true);
            var _ = endsWithin(end, random.nextLong(leastSpell, mostSpell + 1));
            harm.accept(false);
          } while (!endsWithin(end, random.nextLong(leastGap, mostGap + 1)));
        };
    CompletableFuture<Void> playing =
        CompletableFuture.runAsync(loop, Thread.ofPlatform().daemon()::start);
    return () -> {
      end.countDown();
      playing.join();
    };
  }

  private static boolean endsWithin(CountDownLatch end, long millis) {
    return Uninterruptibles.awaitUninterruptibly(end, Duration.ofMillis(millis));
  }
}
