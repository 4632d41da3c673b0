package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Repeats a task on a thread and a connection of its own, and changes gateway after a failure. */
public final class Poller implements AutoCloseable {
  /** What to repeat. */
  public interface Task {
    void run(Connection connection) throws SQLException;
  }

  private final CountDownLatch closing = new CountDownLatch(1);
  private final List<String> failures = Collections.synchronizedList(new ArrayList<>());
  private final Thread thread;

  public Poller(List<Gateway> gateways, Duration period, Duration patience, Task task) {
    thread = Thread.ofPlatform().daemon().start(() -> run(gateways, period, patience, task));
  }

  List<String> failures() {
    return List.copyOf(failures);
  }

  /** Returns once the run that is under way has ended. */
  @Override
  public void close() {
    closing.countDown();
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(List<Gateway> gateways, Duration period, Duration patience, Task task) {
    long lastNanos = System.nanoTime();
    for (int attempt = 0; pause(lastNanos, period); attempt++) {
      lastNanos = System.nanoTime();
      try (Connection connection = gateways.get(attempt % gateways.size()).connect(patience)) {
        do {
          lastNanos = System.nanoTime();
          task.run(connection);
        } while (pause(lastNanos, period));
      } catch (SQLException e) {
        failures.add(e.getSQLState() + " " + e.getMessage());
      }
    }
  }

  /** Returns false once the poller is closed. */
  private boolean pause(long sinceNanos, Duration period) {
    try {
      long waitNanos = period.toNanos() - (System.nanoTime() - sinceNanos);
      return !closing.await(waitNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      return false;
    }
  }
}
