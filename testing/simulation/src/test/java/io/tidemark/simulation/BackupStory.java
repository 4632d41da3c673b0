package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.server.backup.RestoreSource;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** A cluster that takes payments, and the store of its backup. */
abstract class BackupStory {
  static final long NEWEST = Long.MAX_VALUE;
  static final String STATE = "SELECT state, age < '10 s' FROM tidemark.backups";

  final Payments payments = new Payments(SimulatedCluster.Shape.small(3));
  final Backups backups = new Backups(payments.simulation, payments.cluster);

  SimulatedNode nodeWhere(String condition) {
    String name = payments.query("SELECT name FROM tidemark.nodes WHERE " + condition).getFirst();
    return payments.simulation.nodes().stream()
        .filter(node -> node.id().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void outgrowAllBases() {
    define("CREATE TABLE noise (n bigint PRIMARY KEY, salt bigint)");
    define(
        "CREATE MATERIALIZED VIEW spread AS SELECT md5(n || '/' || salt) || md5(salt || '/' || n) AS hash, count(*) FROM noise GROUP BY 1");
    assertThat(
            payments.outcome(
                payments
                    .session(0)
                    .write("INSERT INTO noise SELECT n, $1 FROM generate_series(1, 4000) n", 0)))
        .contains(4000L);
    for (int salt = 1; salt < 40; salt++) {
      assertThat(payments.outcome(payments.session(0).write("UPDATE noise SET salt = $1", salt)))
          .contains(4000L);
    }
    pay(0, 90);
  }

  static List<String> textOf(RestoreSource source) {
    return Backups.pagesOf(source).values().stream()
        .flatMap(List::stream)
        .map(HexFormat.of()::formatHex)
        .toList();
  }

  long now() {
    return payments.node(0).platform().clock().wallMillis();
  }

  void pay(int times, int thenWaitSeconds) {
    assertThat(payments.pay(0, times)).isTrue();
    payments.simulation.runFor(Duration.ofSeconds(thenWaitSeconds));
  }

  void define(String sql) {
    var _ = payments.cluster.eventually(session -> session.define(sql));
  }

  void assertRefused(String sql, String reason) {
    assertThatThrownBy(() -> define(sql))
        .rootCause()
        .hasMessageContaining(reason)
        .hasFieldOrPropertyWithValue("state", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }
}
