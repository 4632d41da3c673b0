package io.tidemark.bench.peakday;

import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.overload.Stage;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Does its work again on the next gateway after the errors that a client is told to retry. */
final class RetryingClient {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final String RETRIED = "08...|40001|40003|53000|55006|57P0[13]";

  /** Work that does no harm if it is done twice. */
  interface Work<T> {
    T on(Connection connection) throws SQLException;
  }

  private final List<Gateway> gateways;
  private final AtomicInteger tries = new AtomicInteger();

  RetryingClient(List<Gateway> gateways) {
    this.gateways = gateways;
  }

  String value(String sql) throws SQLException, InterruptedException {
    return call(
        sql.lines().findFirst().orElseThrow(), connection -> Scripts.value(connection, sql));
  }

  <T> T call(String what, Work<T> work) throws SQLException, InterruptedException {
    while (true) {
      Gateway gateway = gateways.get(tries.getAndIncrement() % gateways.size());
      try (Connection connection = gateway.connect(PATIENCE)) {
        return work.on(connection);
      } catch (SQLException e) {
        if (!String.valueOf(e.getSQLState()).matches(RETRIED)) {
          throw e;
        }
        Stage.announce("Retrying %s after %s %s".formatted(what, e.getSQLState(), e.getMessage()));
        Thread.sleep(PAUSE);
      }
    }
  }
}
