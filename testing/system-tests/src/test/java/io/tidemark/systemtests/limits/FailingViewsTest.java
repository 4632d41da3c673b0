package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A view that fails takes nothing with it but the views over it. */
@Timeout(120)
class FailingViewsTest extends SmallClusterTest {
  private static final String FIVE_WAY_JOIN =
      """
      SELECT count(*) AS n FROM %1$s a JOIN %1$s b USING (k) JOIN %1$s c USING (k)
      JOIN %1$s d USING (k) JOIN %1$s e USING (k)\
      """;

  @Test
  void aViewThatKeepsFailingIsSuspendedUntilItIsResumed() throws SQLException {
    small.run("CREATE TABLE hot (k int)");
    small.run("CREATE MATERIALIZED VIEW pairs AS " + FIVE_WAY_JOIN.formatted("hot"));
    small.run("CREATE MATERIALIZED VIEW above AS SELECT n + 1 AS n FROM pairs");
    small.run("CREATE MATERIALIZED VIEW beside AS SELECT count(*) AS n FROM hot");
    small.run("INSERT INTO hot VALUES (2), (2)");
    assertThat(small.run("SELECT n FROM pairs")).isEqualTo("32");

    small.run("INSERT INTO hot SELECT 1 FROM generate_series(1, 10000)");
    assertThat(small.run("SELECT n FROM beside")).isEqualTo("10002");
    small.assertFails("SELECT n FROM pairs", "55000", "\"pairs\" is suspended: a count");
    small.assertFails("SELECT n FROM above", "55000", "\"pairs\" is suspended");
    assertThat(small.run("SELECT suspended FROM tidemark.relations WHERE name = 'above'"))
        .startsWith("it reads \"pairs\", which is suspended");
    String metrics = "http://127.0.0.1:%d/metrics".formatted(small.cluster.sqlPort(0) + 2);
    assertThat(Commands.run("curl", "-s", metrics).output())
        .contains("tidemark_suspended{name=\"pairs\"} 1", "tidemark_suspended{name=\"above\"} 1");
    small.assertFails(
        "CREATE MATERIALIZED VIEW late AS SELECT n FROM pairs", "55000", "is suspended");
    small.assertFails("ALTER MATERIALIZED VIEW above RESUME", "55000", "\"pairs\" is suspended");
    small.assertFails("ALTER MATERIALIZED VIEW pairs RESUME", "55000", "cannot be kept up to date");

    small.run("DELETE FROM hot WHERE k = 1");
    small.run("INSERT INTO hot VALUES (2)");
    small.run("ALTER MATERIALIZED VIEW pairs RESUME");
    assertThat(small.run("SELECT n FROM above")).isEqualTo("244");
    assertThat(
            small.run(
                "SELECT count(suspended) FROM tidemark.relations WHERE name IN ('pairs', 'above')"))
        .isEqualTo("0");
  }

  @Test
  void aJoinWhosePairsTogetherWouldExhaustTheHeapIsWorkedOffAsABurst() throws SQLException {
    small.run("CREATE TABLE letters (id int, body text)");
    small.run("CREATE TABLE recipients (id int, letter int)");
    small.run("INSERT INTO letters VALUES (1, repeat('a', 4000000))");
    small.run(
        "CREATE MATERIALIZED VIEW mailed AS SELECT r.id, l.body || r.id AS body FROM recipients r JOIN letters l ON l.id = r.letter");
    small.run("INSERT INTO recipients SELECT n, 1 FROM generate_series(1, 5000) n");
    assertThat(small.run("SELECT count(*) FROM recipients")).isEqualTo("5000");
    small.assertFails("SELECT id FROM mailed", "57P03", "burst");
    small.run("DROP MATERIALIZED VIEW mailed");
  }

  @Test
  void aViewThatWouldExhaustTheHeapIsSuspended() throws SQLException {
    small.run("CREATE TABLE documents (id int, body text)");
    small.run("CREATE TABLE readers (id int, document int)");
    small.run("INSERT INTO documents VALUES (1, repeat('a', 4000000))");
    // A join can pause after any pair, so even one must be too large.
    String bodies =
        IntStream.range(0, 40)
            .mapToObj(i -> "d.body || r.id + %d AS body%d".formatted(i, i))
            .collect(Collectors.joining(", "));
    small.run(
        "CREATE MATERIALIZED VIEW copies AS SELECT r.id, %s FROM readers r JOIN documents d ON d.id = r.document"
            .formatted(bodies));
    small.run("INSERT INTO readers SELECT n, 1 FROM generate_series(1, 5000) n");
    assertThat(small.run("SELECT count(*) FROM readers")).isEqualTo("5000");
    small.assertFails("SELECT id FROM copies", "55000", "has no room for");
    small.run("DROP MATERIALIZED VIEW copies");
  }

  @Test
  void aRowThatAHeldOperatorCannotStoreIsRefusedAndTheViewMissesNothing() throws SQLException {
    small.run("CREATE TABLE texts (body text)");
    String maxima =
        IntStream.range(0, 200)
            .mapToObj("max(body || %1$d) m%1$d"::formatted)
            .collect(Collectors.joining(", "));
    small.run(
        "CREATE MATERIALIZED VIEW longest AS SELECT count(*) n, %s FROM texts".formatted(maxima));
    small.run("INSERT INTO texts VALUES ('a')");

    small.assertFails(
        "INSERT INTO texts VALUES (repeat('b', 900000))",
        "55000",
        "\"longest\" cannot take its input");

    small.run("ALTER MATERIALIZED VIEW longest RESUME");
    small.run("INSERT INTO texts VALUES ('c')");
    assertThat(small.run("SELECT n || m7 FROM longest")).isEqualTo("2c7");
    small.run("DROP TABLE texts CASCADE");
  }

  @Test
  void aViewThatWouldFillTheHeapInSmallPiecesIsSlowed() throws Exception {
    small.run("CREATE TABLE scores (id int PRIMARY KEY, points int)");
    small.run("CREATE TABLE scale (factor int)");
    small.run("INSERT INTO scores SELECT n, 1 FROM generate_series(1, 40000) n");
    small.run(
        "CREATE MATERIALIZED VIEW scaled AS SELECT id, points * factor AS points FROM scores, scale");
    small.run("CREATE MATERIALIZED VIEW chart AS SELECT id, repeat('*', points) FROM scaled");
    small.run("INSERT INTO scale VALUES (8000)");

    assertThat(small.runAfterBursts("SELECT count(*) FROM chart")).isEqualTo("40000");
    small.run("DROP TABLE scores, scale CASCADE");
  }

  @Test
  void aJoinWhoseRowsAreInflatedIsSlowedInstead() throws Exception {
    small.run("CREATE TABLE marks (id int PRIMARY KEY)");
    small.run("CREATE TABLE width (n int)");
    small.run("INSERT INTO marks SELECT * FROM generate_series(1, 9000)");
    small.run(
        "CREATE MATERIALIZED VIEW lines AS SELECT id, repeat('-', n - id % 2) AS line FROM marks, width");
    small.run("INSERT INTO width VALUES (8000)");

    assertThat(small.runAfterBursts("SELECT sum(length(line)) FROM lines")).isEqualTo("71995500");
    small.run("DROP TABLE marks, width CASCADE");
  }

  @Test
  void aSuspendedViewCanBeReplacedOrDropped() throws SQLException {
    small.run("CREATE TABLE skewed (k int)");
    small.run("CREATE MATERIALIZED VIEW one AS " + FIVE_WAY_JOIN.formatted("skewed"));
    small.run("CREATE MATERIALIZED VIEW two AS " + FIVE_WAY_JOIN.formatted("skewed"));
    small.run("INSERT INTO skewed SELECT 1 FROM generate_series(1, 10000)");
    small.assertFails("SELECT n FROM one", "55000", "is suspended");
    small.assertFails("SELECT n FROM two", "55000", "is suspended");

    small.run("DROP MATERIALIZED VIEW one");
    small.run("CREATE OR REPLACE MATERIALIZED VIEW two AS SELECT count(*) AS n FROM skewed");
    assertThat(small.run("SELECT n FROM two")).isEqualTo("10000");
  }
}
