package io.tidemark.connectors.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Threads and connections that end together, whatever they wait for. Safe from any thread. */
final class Crew implements AutoCloseable {
  private final String name;
  private final Set<Thread> threads = new HashSet<>();
  private final List<Connection> connections = new ArrayList<>();
  private boolean isClosed;

  Crew(String name) {
    this.name = name;
  }

  synchronized <T> Future<T> start(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    if (isClosed) {
      task.cancel(false);
    } else {
      threads.removeIf(thread -> !thread.isAlive());
      threads.add(Thread.ofPlatform().daemon().name(name).start(task));
    }
    return task;
  }

  static boolean endsWithin(Future<?> work, Duration time) throws InterruptedException {
    try {
      work.get(time.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException _) {
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /** Returns the result of some work, or throws what that has. */
  static <T> T resultOf(Future<T> work) throws SQLException, InterruptedException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new SQLException("the work was stopped", e);
    }
  }

  synchronized Connection keep(Connection connection) throws SQLException {
    if (isClosed) {
      connection.abort(Runnable::run);
    }
    for (Iterator<Connection> kept = connections.iterator(); kept.hasNext(); ) {
      if (kept.next().isClosed()) {
        kept.remove();
      }
    }
    connections.add(connection);
    return connection;
  }

  /** This does not block. */
  @Override
  public synchronized void close() {
    isClosed = true;
    endOthers();
  }

  /** Ends all connections, and all threads but the caller's. */
  synchronized void endOthers() {
    threads.stream()
        .filter(each -> !each.equals(Thread.currentThread()))
        .forEach(Thread::interrupt);
    for (Connection connection : connections) {
      try {
        connection.abort(Thread::startVirtualThread);
      } catch (SQLException e) {
        throw new IllegalStateException("the driver refuses to abort a connection", e);
      }
    }
  }
}
