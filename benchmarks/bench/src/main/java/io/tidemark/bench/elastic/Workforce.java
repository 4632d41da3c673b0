package io.tidemark.bench.elastic;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster's workers, as an operator sees and commands them. */
final class Workforce implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofHours(1);

  /** A worker has taken its part once it leads this share of the mean number of shards. */
  private static final double FAIR_SHARE = 0.75;

  private final Connection connection;

  private record Worker(String name, boolean settled, int led) {}

  Workforce(Gateway gateway) throws SQLException {
    connection = gateway.connect(PATIENCE);
  }

  List<String> names() throws SQLException {
    return workers().stream().map(Worker::name).toList();
  }

  /**
   * Returns whether there are this many workers, with all their copies, their full weight and a
   * fair share of leads.
   */
  boolean isEven(int count) throws SQLException {
    List<Worker> workers = workers();
    double mean = workers.stream().mapToInt(Worker::led).average().orElse(0);
    return workers.size() == count
        && workers.stream().allMatch(worker -> worker.settled && worker.led >= FAIR_SHARE * mean);
  }

  void remove(List<String> names) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT remove_nodes(?)")) {
      statement.setString(1, String.join(",", names));
      statement.execute();
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private List<Worker> workers() throws SQLException {
    List<Worker> workers = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT name, state = 'up' AND weight = 100, shards_led"
                    + " FROM tidemark.nodes LEFT JOIN tidemark.progress ON node = name"
                    + " WHERE roles LIKE '%worker%'")) {
      while (rows.next()) {
        workers.add(new Worker(rows.getString(1), rows.getBoolean(2), rows.getInt(3)));
      }
    }
    return workers;
  }
}
