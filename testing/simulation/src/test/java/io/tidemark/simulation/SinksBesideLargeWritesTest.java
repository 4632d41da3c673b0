package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries read a table without the large write that is being applied, and so does its sink. */
@Tag("slow")
class SinksBesideLargeWritesTest {
  private static final String SMALL = "INSERT INTO loads VALUES ($1, -1, '')";
  private static final String LARGE =
      """
      INSERT INTO loads SELECT $1, n, repeat('p', 2000) FROM (
        SELECT * FROM generate_series(0, 199) n UNION ALL SELECT * FROM generate_series(200, 399) n
        UNION ALL SELECT * FROM generate_series(400, 599) n) AS numbers (n)
      """;

  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3));
  private final Map<Long, List<String>> reads = new TreeMap<>();
  private int lockedReads;

  SinksBesideLargeWritesTest() {
    define("CREATE TABLE loads (load bigint, n int, pad text, PRIMARY KEY (load, n))");
    define(
        "CREATE SINK out FROM loads WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'load, n')");
  }

  @Test
  void smallWritesInTheEpochInWhichALargeOneBeginsAreSentWithThatEpoch() {
    Session session = nodes.session(0);
    for (int load = 0; load < 2; load++) {
      byte[] small = nodes.outcome(session.upload(SMALL, load)).orElseThrow();
      byte[] large = nodes.outcome(session.upload(LARGE, load)).orElseThrow();
      var _ = session.cluster().write(small);
      var _ = session.cluster().write(large);
      readFor(1500);
    }

    assertThatTheTopicEqualsEachRead();
  }

  @Test
  void theWritesOfATransactionWithDdlAreNotAddedToALargeWriteThatFollowsThem() {
    for (int round = 0; round < 12; round++) {
      Session session = nodes.session(0);
      byte[] large = nodes.outcome(session.upload(LARGE, round)).orElseThrow();
      var _ =
          session.commit(
              nodes.outcome(session.latest()).orElseThrow(),
              round + 1,
              List.of("CREATE TABLE t%d (id int)".formatted(round)),
              List.of(SMALL.replace("$1", Integer.toString(round))),
              new CompletableFuture<>());
      readFor(10 * round);
      var _ = session.cluster().write(large);
      readFor(1500);
    }

    assertThatTheTopicEqualsEachRead();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeWriteThatFailsIsNoBacklog(boolean brokersAreAway) {
    define("ALTER SINK out SET (max_backlog = '20kB')");
    nodes.cluster.topics.away = brokersAreAway;
    assertThat(nodes.outcome(nodes.session(0).write("INSERT INTO loads VALUES ($1, 599, '')", 1)))
        .isPresent();

    var first = nodes.session(0).write(LARGE, 1);
    assertThat(nodes.outcome(nodes.session(0).write(LARGE, 1))).isEmpty();
    assertThat(nodes.outcome(first)).isEmpty();
    nodes.cluster.topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(30));

    assertThat(nodes.query("SELECT state, backlog_bytes FROM tidemark.sinks"))
        .containsExactly("running 0");
    assertThat(nodes.cluster.topics.of("out")).hasSize(1);
  }

  @Test
  void largeWritesThatFollowEachOtherWithoutABreakAreABacklog() {
    define("ALTER SINK out SET (max_backlog = '20kB')");
    nodes.cluster.topics.away = true;
    CompletableFuture<?>[] writes = new CompletableFuture<?>[8];
    for (int load = 0; load < writes.length; load++) {
      writes[load] = nodes.session(0).write(LARGE, load);
    }
    var _ = nodes.outcome(CompletableFuture.allOf(writes));

    assertThatItFolds("out", "loads");
  }

  @Test
  void theChangesFromBeforeAWaitAreABacklogDuringIt() {
    nodes.cluster.topics.away = true;
    define("CREATE MATERIALIZED VIEW ratios AS SELECT n, sum(1000 / n) FROM loads GROUP BY n");
    define(
        "CREATE SINK waits FROM ratios WITH (connector = 'simulated', topic = 'waits', envelope = 'upsert', key = 'n')");
    nodes.runAndWait("INSERT INTO loads SELECT 1, n, '' FROM generate_series(1, 3000) n");
    nodes.runAndWait("INSERT INTO loads VALUES (1, 0, '')");
    String state = "SELECT state FROM tidemark.sinks WHERE name = 'waits'";
    assertThat(nodes.query(state)).doesNotContain("stopped");

    nodes.runAndWait("ALTER SINK waits SET (max_backlog = '10kB')");

    assertThat(nodes.query(state)).doesNotContain("stopped");
    nodes.runAndWait("DELETE FROM loads WHERE n = 0");
    assertThatItFolds("waits", "ratios");
  }

  /** Checks that a row which comes and goes now is left out, and that the topic adds up. */
  private void assertThatItFolds(String sink, String relation) {
    nodes.simulation.runFor(Duration.ofSeconds(5));
    nodes.runAndWait("INSERT INTO loads VALUES (99, 7777, '')");
    nodes.runAndWait("DELETE FROM loads WHERE load = 99");
    nodes.cluster.topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(60));

    assertThat(nodes.cluster.topics.of(sink)).noneMatch(change -> change.key().contains("7777"));
    assertThat(nodes.cluster.topics.rowsAt(sink, Long.MAX_VALUE))
        .isEqualTo(nodes.query("TABLE " + relation));
  }

  private void readFor(int millis) {
    Session session = nodes.session(1);
    for (int passed = 0; passed < millis; passed += 5) {
      var _ =
          session
              .latest()
              .thenCompose(snapshot ->
                  reads.containsKey(snapshot.epoch())
                      ? CompletableFuture.completedFuture(null)
                      : session
                          .query("SELECT * FROM loads WHERE n < 0", snapshot)
                          .thenAccept(rows -> {
                            reads.put(snapshot.epoch(), rows);
                            lockedReads += snapshot.errors().size();
                          }));
      nodes.simulation.runFor(Duration.ofMillis(5));
    }
  }

  private void assertThatTheTopicEqualsEachRead() {
    nodes.simulation.runFor(Duration.ofSeconds(30));
    assertThat(lockedReads).isPositive();
    reads.forEach((epoch, rows) ->
        assertThat(nodes.cluster.topics.rowsAt("out", epoch))
            .filteredOn(row -> !row.endsWith("p"))
            .as("epoch %d", epoch)
            .isEqualTo(rows));
  }

  private void define(String sql) {
    nodes.cluster.eventually(session -> session.define(sql));
  }
}
