package io.tidemark.checker.history;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Unix microseconds that never step, so that the order of calls in a history is their real one. */
public final class Clock {
  public static final long SECOND = 1_000_000;

  @SuppressWarnings("TimeInStaticInitializer") // Any one moment ties the two clocks together.
  private static final long ORIGIN =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

  private Clock() {}

  public static long now() {
    return ORIGIN + System.nanoTime() / 1000;
  }

  public static void sleepMillis(long millis) {
    long until = now() + millis * 1000;
    for (long left = until - now(); left > 0; left = until - now()) {
      LockSupport.parkNanos(left * 1000);
    }
  }

  /** Returns whether the condition came true in time. */
  public static boolean await(Duration limit, BooleanSupplier condition) {
    long deadline = now() + limit.toMillis() * 1000;
    while (!condition.getAsBoolean()) {
      if (now() > deadline) {
        return false;
      }
      sleepMillis(200);
    }
    return true;
  }

  /** Returns a time as the nodes' logs write it. */
  public static String text(long time) {
    return Instant.ofEpochMilli(time / 1000).toString();
  }

  public static String seconds(long micros) {
    return String.format(Locale.ROOT, "%.2f s", micros / (double) SECOND);
  }
}
