package io.tidemark.plan.state;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When a client that was left without a write's outcome may look for its rows, and take what it
 * finds as final. From then on no write begins, no transaction with DDL ends, and no query reads
 * past a large write that is still being applied.
 */
public final class WriteDoubt {
  /** It counts from when the client last waited. The manual has clients wait longer than this. */
  public static final Duration DELAY = Duration.ofSeconds(16);

  private WriteDoubt() {}

  /** Takes the times of two epochs: the last at which the client waited, and the present one. */
  public static boolean hasBegun(long awaitedMicros, long timeMicros) {
    return timeMicros - awaitedMicros > TimeUnit.MICROSECONDS.convert(DELAY);
  }
}
