package io.tidemark.bench.largestate;

import io.tidemark.bench.marrowgate.Testbed;
import io.tidemark.bench.watch.StorageWatcher;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Locale;

/** Follows the view while it takes in the orders. */
final class Filling {
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);
  private static final Duration STANDSTILL = Duration.ofMinutes(1);

  private final Testbed testbed;
  private final Statement statement;
  private final StorageWatcher storage;
  private long taken;
  private long longestStallNanos;

  Filling(Testbed testbed, Statement statement, StorageWatcher storage) {
    this.testbed = testbed;
    this.statement = statement;
    this.storage = storage;
  }

  /** Waits until the view holds this many events, and describes the rate since the last call. */
  String await(long events) throws SQLException, InterruptedException {
    long takenBefore = taken;
    double cpuBefore = testbed.engineUsage().cpuSeconds();
    long begun = System.nanoTime();
    longestStallNanos = 0;
    for (long moved = begun, printed = begun; taken < events; Thread.sleep(POLL_PERIOD)) {
      long before = taken;
      taken = eventsTaken();
      long now = System.nanoTime();
      longestStallNanos = Math.max(longestStallNanos, now - moved);
      if (taken > before) {
        moved = now;
      } else if (now - moved > STANDSTILL.toNanos()) {
        throw new IllegalStateException("the view stands still at %d events".formatted(taken));
      }
      if (now - printed >= PROGRESS_PERIOD.toNanos()) {
        printed = now;
        printProgress();
      }
    }
    double count = (double) Math.max(1, taken - takenBefore);
    return String.format(
        Locale.ROOT,
        "%,.0f a second, %.1f CPU seconds per million; at most %.1f s between commits",
        count * 1e9 / (double) (System.nanoTime() - begun),
        (testbed.engineUsage().cpuSeconds() - cpuBefore) * 1e6 / count,
        (double) longestStallNanos / 1e9);
  }

  private void printProgress() {
    StorageWatcher.Stored stored = storage.latest();
    System.out.printf(
        Locale.ROOT,
        "%,14d events  largest store %,d MiB  all nodes %,d MiB  disk %,d MiB%n",
        taken,
        stored.memoryBytes() >> 20,
        testbed.engineUsage().memoryBytes() >> 20,
        stored.diskBytes() >> 20);
  }

  private long eventsTaken() throws SQLException {
    try (ResultSet sum =
        statement.executeQuery("SELECT sum(next_offset) FROM tidemark.source_offsets")) {
      sum.next();
      return sum.getLong(1);
    }
  }
}
