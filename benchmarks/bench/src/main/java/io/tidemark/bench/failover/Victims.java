package io.tidemark.bench.failover;

import io.tidemark.testkit.LocalCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses a local cluster's nodes for faults, in turn. */
final class Victims {
  private final LocalCluster cluster;
  private int turn;

  Victims(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the next node of a kind, other than those that are taken. */
  int choose(Injection.Target target, Set<Integer> taken) throws SQLException {
    int first = turn++;
    int count = cluster.members().size();
    List<Integer> running =
        IntStream.range(0, count)
            .mapToObj(i -> (first + i) % count)
            .filter(node -> !taken.contains(node))
            .toList();
    String leader = target == Injection.Target.ANY ? "" : leaderAmong(running);
    return running.stream()
        .filter(node -> target.includes(cluster.members().get(node), leader))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no running node is a " + target));
  }

  private String leaderAmong(List<Integer> running) throws SQLException {
    int gateway =
        running.stream().filter(node -> cluster.sqlPort(node) > 0).findFirst().orElseThrow();
    try (Connection connection = cluster.connect(gateway);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT name FROM tidemark.nodes WHERE is_leader")) {
      return rows.next() ? rows.getString(1) : "";
    }
  }
}
