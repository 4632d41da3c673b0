package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view that is made from one table alone is read without the large write to that table. */
class ViewsBesideLargeWritesTest {
  private static final String LOAD =
      """
      INSERT INTO loads SELECT $1, n, repeat('p', 2000) FROM (
        SELECT * FROM generate_series(0, 199) n UNION ALL SELECT * FROM generate_series(200, 399) n
        UNION ALL SELECT * FROM generate_series(400, 599) n) AS numbers (n)
      """;

  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(4));
  private final List<Snapshot> locked = new ArrayList<>();

  @BeforeEach
  void define() {
    List.of(
            "CREATE TABLE loads (load bigint, n int, pad text, PRIMARY KEY (load, n))",
            "INSERT INTO loads VALUES (1, 0, 'p'), (1, 1, 'p')",
            "INSERT INTO payments VALUES (1), (2)",
            "CREATE MATERIALIZED VIEW copied AS SELECT load, n FROM loads",
            "CREATE INDEX ON copied (n)",
            "CREATE MATERIALIZED VIEW sizes AS SELECT load, count(*) AS size FROM copied GROUP BY 1",
            "CREATE MATERIALIZED VIEW top AS SELECT * FROM sizes ORDER BY size DESC LIMIT 1",
            "CREATE MATERIALIZED VIEW paid AS SELECT id, size FROM sizes JOIN payments ON id = load",
            "CREATE MATERIALIZED VIEW due AS SELECT n FROM loads WHERE to_timestamp(n) < now()")
        .forEach(nodes::runAndWait);
  }

  @Test
  void itsViewsAndTheirIndexesHaveTheOldRowsUntilItIsOver() {
    holdLockedEpochsOfALoad();

    for (Snapshot epoch : locked) {
      assertThat(read("SELECT count(*) FROM copied", epoch)).contains(List.of("2"));
      assertThat(read("SELECT load FROM copied WHERE n = 0", epoch)).contains(List.of("1"));
      assertThat(read("SELECT size FROM sizes WHERE load = 2", epoch)).contains(List.of());
      assertThat(read("SELECT * FROM top", epoch)).contains(List.of("1 2"));
      assertThat(
              read(
                  "SELECT load, count(*), max(size) FROM loads JOIN sizes USING (load) GROUP BY 1",
                  epoch))
          .contains(List.of("1 2 2"));
    }
    assertThat(nodes.query("SELECT * FROM top")).containsExactly("2 600");
  }

  @Test
  void thoseThatAnotherTableOrTheTimeCanChangeAreRefused() {
    holdLockedEpochsOfALoad();

    for (Snapshot epoch : locked) {
      assertThat(read("SELECT * FROM paid", epoch)).isEmpty();
      assertThat(read("SELECT * FROM due", epoch)).isEmpty();
      assertThat(read("SELECT * FROM top, paid", epoch)).isEmpty();
    }
    assertThat(nodes.query("SELECT * FROM paid")).containsExactlyInAnyOrder("1 2", "2 600");
  }

  private void holdLockedEpochsOfALoad() {
    Session session = nodes.session(0);
    CompletableFuture<Long> write = session.write(LOAD, 2);
    while (!write.isDone()) {
      Snapshot epoch = nodes.outcome(session.latest()).orElseThrow();
      if (!locked.contains(epoch)
          && epoch.errors().stream().anyMatch(RelationStatus::isLargeWrite)) {
        var _ = epoch.hold();
        locked.add(epoch);
      }
    }
    assertThat(write).isCompletedWithValue(600L);
    assertThat(locked).isNotEmpty();
    nodes.simulation.runFor(Duration.ofSeconds(3));
  }

  private Optional<List<String>> read(String sql, Snapshot epoch) {
    return nodes.outcome(
        CompletableFuture.completedFuture(sql)
            .thenCompose(_ -> nodes.session(0).query(sql, epoch)));
  }
}
