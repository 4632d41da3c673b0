package io.tidemark.connectors.sink;

import io.tidemark.connectors.SinkFailure;
import java.time.Duration;

/** Paces a question that the brokers are asked until they give the wanted answer. */
final class Patience {
  private final long startedNanos = System.nanoTime();

  /** Pauses before the next try, or fails with what is still wrong once the time is up. */
  void pause(String trouble) throws InterruptedException {
    if (!tryPause()) {
      throw new SinkFailure(SinkFailure.Kind.PASSING, trouble);
    }
  }

  /** Pauses before the next try, or returns false once the time is up. */
  boolean tryPause() throws InterruptedException {
    long waitedNanos = System.nanoTime() - startedNanos;
    if (waitedNanos > KafkaSink.TIMEOUT.toNanos()) {
      return false;
    }
    Thread.sleep(Duration.ofNanos(waitedNanos / 4));
    return true;
  }
}
