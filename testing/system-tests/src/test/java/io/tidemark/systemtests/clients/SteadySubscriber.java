package io.tidemark.systemtests.clients;

import static io.tidemark.testkit.Waiting.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Subscriber} that reads all the time, on a thread of its own. A gateway cuts off a stream
 * that is left unread, as it would be while a test waits for a node to restart.
 */
final class SteadySubscriber implements AutoCloseable {
  interface Check {
    void accept(long epoch, List<String> sortedRows) throws SQLException;
  }

  private record Pin(long epoch, List<String> rows) {}

  /** Five streams that keep so many stay within the cluster's limit on pinned epochs. */
  private static final int KEPT_PINS = 20;

  private final Connection connection;
  private final Connection releaser;
  private final Queue<Long> pinned = new ArrayDeque<>();
  private volatile Pin newest = new Pin(-1, List.of());
  private volatile CompletableFuture<Boolean> pause = CompletableFuture.completedFuture(true);
  private volatile @Nullable Throwable failure;

  SteadySubscriber(Connection connection, Connection releaser, String sql) throws SQLException {
    this.releaser = releaser;
    this.connection = connection;
    Subscriber subscriber = new Subscriber(connection, sql);
    Thread.ofPlatform().daemon().start(() -> read(subscriber));
  }

  /** Leaves the stream unread for a while from its next pin on, so that a backlog builds up. */
  void pause(Duration time) {
    pause =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, time.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void read(Subscriber subscriber) {
    try {
      while (true) {
        pause.join();
        List<String> rows = subscriber.until("pin", 0);
        newest = new Pin(subscriber.epoch, rows);
        pinned.add(subscriber.epoch);
        if (pinned.size() > KEPT_PINS) {
          release(pinned.remove());
        }
      }
    } catch (SQLException | RuntimeException | AssertionError e) {
      failure = e;
    }
  }

  private void release(long epoch) throws SQLException {
    try (Statement statement = releaser.createStatement()) {
      statement.execute("SELECT release_epoch(" + epoch + ")");
    } catch (SQLException e) {
      if (!List.of("57P03", "53000", "40003").contains(e.getSQLState())) {
        throw e;
      }
    }
  }

  /**
   * Waits for a pin at this epoch or a later one, and checks the rows that the stream had there.
   */
  void checkAtPin(long leastEpoch, Check check) throws SQLException {
    eventually().until(() -> newest.epoch() >= leastEpoch || failure != null);
    if (failure != null) {
      throw new AssertionError("the stream failed", failure);
    }
    Pin pin = newest;
    check.accept(pin.epoch(), pin.rows());
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
    releaser.abort(Runnable::run);
  }
}
